# Idle timelines at the broker and its clients

## Problem

A hibernating replica withdraws its report. Every view took such a timeline for one without replicas, `GetTimeline` answered `NOT_FOUND`, and a subscriber
that waited for a position would have waited forever. A page server kept a stream and a registration for each, and a subscriber kept it awake.

## Progress on request

| Option | Verdict |
|---|---|
| Keep the last report in the broker | 560 bytes for each of 20 million timelines, and all to be republished after a restart |
| Ask through the health reports | At most 64 timelines, and 2 s late |
| Ask, and wake the replica | Two metadata writes on three nodes for each query |
| **Send each new subscription to all nodes, which publish their record for 10 s** | Chosen. It costs 16 bytes per node and subscription, and a lookup. |

I first asked only if a report was missing. A node that is disconnected while its replica hibernates would then never tell an existing subscriber its
last position, so a query now lasts as long as its subscription. Queries have no flow control cost, because a client of 0.5.0 would never acknowledge it.

## Quorums

Each log node sends its hibernating replicas per set of members, and the broker keeps the last list of a dead node. The lowest count among the running
members applies, because a timeline that is awake on one of them is counted by its report. Timelines that no list or report covers count as lost only while
three racks have a dead node, as before. A timeline that is awake on one replica only can be counted wrongly while two racks have one.

## Streams

A page server's consumer drops a stream once two members hibernate, and keeps nothing. At a wake-up it subscribes to the announcing node as well as to its
first choice: that one may have died within the suspicion timeout, which would cost 300 ms.

For subscribers and external consumers I considered watches by timeline, like those by shard. They need new messages in every client, and a third watch after each
failure. Instead a hibernating replica keeps their streams in a side table. The cost is that entry, and a short wake-up when such a stream moves.

## Not met

`bench broker --timelines 1000000 --case restart` fits the default quotas, with 629 MiB. Its rebuild did not finish: the load average was 130 to 160, and the
broker got 0.47 cores. At the 827 ms of 200,000 timelines it would take about 4 s, against the target of 2 s. One thread registers 4 million handles and sends each
subscriber a full row of every report again.

## Two related findings

- **A subscription missed a seal beside two replicas of 0.5.0.** They refuse read-only streams, so its feed had failed for lack of a second source, and that
  error took precedence over the seal for good. A feed that has seen a seal no longer fails by itself. A test with the real 0.5.0 failed without that.
- **The checker's false alarm of seed 1103806597324.** It now orders a node's reports by disk generation and then by time. That also rejects a replaced
  machine's report after its successor's, which it had accepted. It has a unit test. I did not rerun the seed, whose draws other changes have shifted.
