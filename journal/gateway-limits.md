# What one tenant can take of a gateway

## Problem

All tenants share a gateway's memory, its writers, its sessions with the log nodes and its one catalog watch. The region has 20 million timelines.

## Decisions

| Resource | First idea, and its fault | Choice |
|---|---|---|
| Decoding | Let `prost` decode a batch. 4 MiB of empty appends is 2 million structs, or 160 MiB. | Decode 256 appends at a time, each slice after its admission. No limit on the count is needed. |
| Append memory | Use the listener's budget. A message holds a part of it while it is decoded, so sessions that wait for it can hold all of it. | A budget of its own, which only commits and failures free. Without it, one rate-limited tenant took 2,717 MiB in the test; with it, 227 MiB. |
| Cancelled calls | Free a call's share when it ends. Its requests are still queued, so cancelling would reset the share. | Requests keep the call's reservation alive. |
| Slices of a message | Pass the data on without a copy. One stuck byte keeps 4 MiB alive. | Copy, into allocations of twice a request's charge. |
| The writers' queues | One bounded channel. It is fair between calls, so a tenant with 1,000 calls gets 1,000 turns. | 1,024 queued requests for each tenant. |
| Sessions with log nodes | One set for each tenant: tenants times 90 connections. | Shared. The writer already queues by tenant, and `tenant_rate_limit` follows the timeline's tenant. |
| Lookups | None. Unknown ids count toward the limit of the shared watch. | 1,024 at a time for each tenant. No test fails without this, because the memory share also stays below that limit. |

The first test of isolation passed with one share for all tenants: its neighbour used unary appends, which have a burst limit. It now uses a session too.

## A flood still delayed its neighbour

I assumed that the writer's queue was fair enough, because it gives tenants equal shares. The benchmark's `isolation` part disagreed. Beside a flood of
1,000 timelines, a quiet tenant's p99 was 55 to 540 ms at the same gateway, and 27 to 40 ms at another. I suspected the runtime and the unread acknowledgements.
Timestamps showed under 7 ms before the writer, and the rest inside it.

The queue was flat: it weighted each timeline by its tenant's count, which is fair over a whole round. But a flood's timelines have nearly equal
tags, so a quiet timeline with any lead waited for all of them. The queue now picks a tenant first, and then one of its timelines. On simulated
log nodes with 256 heavy timelines, the quiet tenant's longest commit fell from 137 ms to 14 ms.

The first small append still took 161 ms there. I blamed the flood's first burst, but a longer warm-up changed nothing. A log node that has seen only
large appends writes batches of 60 ms, and grants credit to match. The test now sends a small append first, as the older one does.

## The catalog

A watch by id only grows, and ends at 250,000 timelines.

| Option | Result |
|---|---|
| Follow no timeline, and learn of changes from refusals | Readers and subscriptions need the entry, and only the catalog confirms a deletion. |
| A request that ends the following of a timeline | A protocol change, and absence would still look like deletion to the writer. |
| Restart the watch with the timelines in use | A lookup can hit the old catalog just before it is replaced, and the timeline then looks deleted. |
| **Pins: remove the unpinned timelines locally, under the pins' lock, and then restart the watch** | A pin is either seen, or followed by a lookup in the reduced catalog. It runs once for every `max_idle_timelines` unused timelines. |

## Listing gateways

A catalog entry would need a commit for each start, a removal for each pod, and a new stored format, and nothing depends on it. Gateways report to
the brokers instead. The cost is that `status` forgets a dead gateway after 10 minutes, or when the brokers restart.
