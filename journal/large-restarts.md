# Restarts and replacement with many idle timelines

## Problem

A reboot of all nodes with 667,000 replicas each had taken 8.8 s until the first commit (target 3), and a replacement moved 4,200 replicas a second (target 10,000 for each new node).
Both came from a starved machine.

All figures are single runs of `cargo bench --bench idle_timelines`, at real-time priority on 32 cores that other work kept at a load of 70 to 200. The store takes 25 ms, and 200 ms at p99.

## Starts

A reboot was 2 s of processor time and 1.8 s of store requests, in turn. Most of the former decodes the replicas' metadata, which needs only the disk. It now runs beside the catalog's
loading and the registration. The tail extents and the search for deleted replicas no longer take a pass of their own.

| 667,000 replicas on each of three nodes | Before | After |
|---|---|---|
| Warm restart until ready | 2.0 s | 1.2 s |
| Reboot of all: first commit; all verified | 4.1 s; 6.1 s | 1.8 and 1.9 s; 2.0 and 4.0 s |
| Reboot 11 s after a peer's death, until a commit | 2.6 s | 1.3 s |

The data was in memory. On a disk, the old code took 2.3 s, 3.8 and 4.0 s, and 2.6 s. The 4.0 s of the new code is probably a comparison that was sent to a starting peer, and repeated after its timeout of 2 s.

With 20 million timelines in the catalog, a warm restart took 3.7 and 3.9 s, and a reboot of all 5.7 s until the first commit. Of the 3.7 s, 0.4 opened the disk, 1.3 loaded the cache's snapshot,
1.6 applied its differences, and 0.5 compared the replicas with the catalog. The differences were at their worst, because the run had just created its timelines. They are now applied without copies of the tree. The next run took 2.4 and 2.6 s, and 3.7 s for the reboot,
but its differences may have been fewer. **A reboot of all with 20 million thus misses the 3 s.**

A committer had once peaked at 3.1 GiB, probably from reading every batch since an old `base_version`. It now keeps 524,288 timelines of those, and reads large batches one at a time. Only a unit test covers that.
Creating 176,000 timelines a second still peaks at 2.6 to 3.9 GiB on every log node, and a restarted one with its 667,000 replicas has 1.1 GiB. The likely cause: each batch replaces a third of the leaves, and the cache's rewrite, the snapshot and the event loop each hold an earlier version.

## Replacement

| Variant | Replicas | A second | Others' commit p99 |
|---|---|---|---|
| Before, on a disk | 300,000 unwritten | 8,400 | 1.3 s |
| Before | 300,000 written, and 500 creations and deletions a second | 8,600 | 472 ms |
| No pause after a long round, moves in id order, one validation instead of two | 667,000 unwritten | 13,000 | 475 ms |
| That, with 4,096 new moves in a round | The same | 10,800 | 105 ms |
| That, with 6,144 | 400,000 written, with the churn | 9,500 | 4.7 s |
| **The same, and the bulk walk of [creation-latency.md](creation-latency.md)** | 300,000 written, with the churn | 9,300 | 253 ms |

The 4.7 s is unexplained, and did not repeat. The first three changes were not measured apart.

A move of an unwritten replica costs each staying node and the joining node about 47 µs of its event loop, and the coordinator 55 µs. **What stands in the way of 10,000 for each of 30 nodes** is the catalog: a move is two changes, which one
committer plans and every node applies. The fleet therefore shares one rate. A change for a whole range of timelines would remove that, and needs a new format and a move by group.

A new machine that takes the dead node's id needs no catalog change, so its rate is its own. Two of six nodes with empty disks each rebuilt 250,000 written replicas in 16.8 s, which is 14,900 a second, and other
writers' commit p99 was 12 ms. That path is unchanged, and the operations guide now recommends it for a lost rack.

## The broker's view

`bench broker --timelines 1000000 --case restart` fits the default quotas in 628 MiB, and rebuilds the view in 4.2 to 5.9 s over six runs on an idle machine. **The target of 2 s is missed, and nothing was changed.** The routing thread is
saturated throughout, at 1 µs for each of 4 million registrations. Its profile is flat: 16% in the timelines' hash table, 17% in computing routes, 16% in writing rows, and 10% in prefetching peers' reports, and the
hot instructions are loads. Transparent huge pages gave 4.2 s. Halving the time needs the table split among threads by timeline, and then each session's rows split and merged in order. A second broker hides a restart entirely.
