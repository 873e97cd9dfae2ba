# The catalog through the nodes

## Problem

Every process loaded the whole catalog from the store and polled it once a second. Log nodes without the store did not
learn of new timelines (commits waited 15 s), every writer needed store credentials, and commits were serial: 30
rebooted nodes took 17 s on a store with 200 ms latency. Options marked "argued" were not built.

## Propagation

| Option | Verdict |
|---|---|
| Pass batches over the replication sessions | Argued: those exist only between nodes that share timelines, and a batch of 10 MB would delay commits. |
| Through the broker | Argued: it may be down, and its view is soft state. |
| A tree | Argued: one frozen node delays its subtree until a timeout. |
| Flood a graph of three pseudo-random rings | Built. Each node gets a batch up to six times, and no timeout is on the path. At 420 nodes with one rack of six frozen, a unit test reaches all within 8 hops. |

The first design had one-way subscriptions. After a rolling restart, a committer's followers would all sit on
substitutes, and its batches would reach nobody. Links are therefore symmetric.

Routing commits to the nodes that a catalog lists is dangerous: a restored copy of the bucket lists the production
nodes, and is a prefix of their chain, so no hash tells them apart. Links and proposals name the store's location.

## Commits

The store's conditional create stays the only arbiter, so the committer is a preference and needs no election. It no
longer reads before it writes, because a successful create proves that its version was the latest. That leaves one
store round trip per commit instead of two.

- **Compare the whole version** (argued): at 40 commits a second, a shard move or an exclusion would never win.
  Conditions therefore ignore other timelines.
- **Request ids alone** were the first design. They miss a request that was answered "refused" or "no effect": it is in
  no batch, so a thawed node could apply its copy later, and delete a timeline that was created in between. Every
  proposal now conflicts with later changes of what it changes.
- Changes travel as JSON, so a new kind of change needs no wire code, and a release that lacks it refuses it by name.

## From a creation to its first record

`cargo bench --bench catalog` in the `dev` profile, 25 ms store latency, load average 45 to 60 from other work. Each row
is one process run with two measurements, not alternated, so differences at 500 a second are mostly noise.

| Variant | 20 a second, p50 / p99, ms | 500 a second, p50 / p99, ms |
|---|---|---|
| A request for an unknown timeline is refused | 54-115 / 151-158 | 147-181 / 220-265 |
| Subscriptions and votes wait up to 100 ms for the batch | 54-58 / 76-87 | 121-155 / 184-318 |
| Only subscriptions wait (kept) | 40-53 / 71-76 | 59-60 / 90-91 |

A page server applies a batch before the log nodes have synced their caches, so it often subscribed too early and retried
after 100 ms. With waiting votes, seed 54 of `no_sequence_of_writer_requests_disables_a_timeline_or_loses_a_commit`
broke P1. The cause is not known. A delayed vote should be harmless, so the changed schedule may have exposed an older
fault.

The goal was 50 ms beyond the store write at p99. That is about met at 20 a second, and missed by 15 ms at 500, where a
creation waits for the previous write. Overlapping two writes (argued) could leave a gap in the chain.

Thirty rebooted nodes are ready after 3.5 to 3.9 s. The two scenarios with a lost store have a worst commit of 283 ms
and a worst stall of 86 ms.

## Cost

Each log node now holds every timeline, where it held only its own. That lets any node answer any client, and any node
take over as committer without loading anything. Holding the whole catalog on a few nodes only would need a redirect in
`WatchCatalog`, which already answers `UNAVAILABLE` on a node with a partial catalog. It is not built.

`LogNode::handle_catalog` scanned every replica twice per version. It now walks the difference between two versions.

## Listings

Each listing was encoded separately, and a gRPC stream keeps a buffer of the size of its largest message. Concurrent listings
now share one encoded copy, which is sent in messages of 32 KiB, and large updates are encoded one at a time. One run each of 20
clients that list 200,000 timelines on one log node, at a load average of 200:

| Variant | Resident before and after, MiB | Peak, MiB | Node's CPU time, s | Until all are connected, s |
|---|---|---|---|---|
| One message per listing | 200, 328 | 350 | 1.38 | 1.0 |
| Shared, in small messages | 196, 201 | 219 | 0.23 | 2.0 |

A gRPC client that does not set `accepts_batch_prefixes` still gets one message.
