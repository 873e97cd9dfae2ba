# Named holds

## Problem

A timeline has one consumer, and only its durable LSN holds back trimming. A backup, a second replica or change capture had no way to say what it
still needs. Today that costs only speed and independence from the store, because trimmed bytes stay readable there. Once history expires, it costs data.

## Where a hold lives

None of the alternatives was built. They were rejected by argument.

| Option | For | Against |
|---|---|---|
| Soft state in the broker, like a consumer's reports | No store write per advance | A missing report must mean "unknown", so the set of holds needs a durable home anyway. |
| Replica metadata, changed by a quorum | Works in a store outage | A new replicated register, with its own reconciliation and moves. Expiry is decided in the catalog, so a creation and an expiry would have no common order. |
| **The catalog** | One order with deletion and expiry. Moves, lost disks and hibernation need no code. | Each advance is a commit that reaches every node, and its batch is never deleted. |

The cost is bounded by 10 changes a second per tenant and gateway. That is no bound on the fleet's batches, which need the same expiry as all others.

## What it guarantees

The first idea was a strict limit on trimming. It fails twice. A hold can always arrive after the trim, unless creation waits for all three replicas.
And a forgotten one fills the disk until the timeline's writer is refused, while other tenants' allowances shrink with the free space.

Trimming never makes a byte unreadable, so the guarantee is split: readability is absolute, and the disk is a cache with limits. The race needs no protocol then.
The limits (1/16 of the budget per timeline, none above 1/4 in all) are below every threshold at which a node does anything else about its disk. In the
simulation, a hold at LSN 0 under 100 segments on a disk of 64 keeps 4, and no append is blocked.

The first version applied holds when the catalog arrived. The simulation's restarted nodes trimmed the held segments before that. Until it has a catalog, a node
now treats every timeline as held, within the same limits.

A tenant with many timelines can fill that quarter, and so push other tenants' held bytes to the store. Shares per tenant would prevent that. They were left
out, because the result is a slower read and no failure.

## Changes

The first interface was `SetHold(name, lsn)` and `ReleaseHold(name)`. A release that waits in a paused gateway, while its client repeats it elsewhere and
then creates the same name again, would end the new hold. The catalog's conflict rule does not help, because the gateway retries conflicts. A hold therefore has an id, the version
of its creation. With that, all changes commute with their late copies, except a creation, which can only keep too much. So they conflict with nothing, and
a tenant that changes holds constantly cannot starve a move or a conditional change.

A bucket's recovery cannot tell a released hold from one that a history has never seen, and keeps it.
