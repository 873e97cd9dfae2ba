# Mass creation, wake and deletion

## Problem

In 0.3.0, a node's loop applied a whole catalog version at once, every link carried every batch, each lookup of a waking client
was a request of its own, and deleted timelines kept their memory.

`cargo bench --bench catalog_bursts` creates, wakes and deletes 200,000 timelines beside some that commit every 20 ms. Every figure
below is one run on a 32-core machine with a load average of 60 to 330 from other work. Bytes are reliable. Durations show
large effects at best: a run of the last variant on a saturated machine had a worst commit of 600 ms before any burst, and of 7 s
in the creation.

## Applying a large change

| Option | Verdict |
|---|---|
| Publish intermediate catalogs to all loops | Argued: a log node needs the new version with its first new replica, while a page server must not name it before its last deletion. |
| Queue the changed ids, and apply 1,024 per tick | Built. A request first applies its own timeline. |
| Also compute the difference in steps | Not built. It is the longest remaining step: 44 ms of CPU time for 200,000 timelines, before a table lookup was removed from it. |

| Variant | Log nodes | Worst commit in creation, ms | In deletion, ms |
|---|---|---|---|
| At once | 3 | 1,166 and 1,274 | not measured |
| In steps, on log nodes only | 3 | 316 | 2,191 |
| On page servers too, and a step waits for the previous one's write | 3 | 239 | not measured |
| The same | 9 | 1,475 | 407 |
| 0.3.0 | 9 | 1,997 | 2,351 |

The goal of 50 ms is not shown.

- The first variant applied a deletion on any request. Page servers unsubscribe from all deleted timelines at once, so the
  deletions shared one write of 2 s with the commits.
- The next one waited for the node's latest metadata write. Requests that create replicas renew that, and held up the steps.
- A follower must apply a shard's outstanding changes before it adopts a checkpoint. Otherwise its own next checkpoint would drop a
  timeline that it has not yet added.

## Memory

The largest log node, 36 s after the deletion. It started at 29 MiB.

| Variant | 3 log nodes, MiB | 9 log nodes, MiB |
|---|---|---|
| 0.3.0 | | 312 |
| Before these changes | 464 and 471 | |
| Replicas in boxes, and broker handles compacted (not measured apart) | 160 | 152 |

The remainder is not diagnosed. Moving replicas to low indexes (argued) would have to update the indexes in queued writes.

## Spreading a batch

A node requests a batch from one peer, and a poll leaves a large one to the relay. With 14 nodes, the creation read 60 MB from the
store instead of 102 MB, and the deletion 62 MB instead of 128 MB. All log nodes had the creation 0.13 s after its acknowledgement.
The remaining readers are the committer's peers, whose number does not grow with the fleet. No larger fleet was measured.

## Waking

Lookups that arrive while a request is in flight share the next one. Waking 20,000 timelines on three log nodes took 0.98 s
and 0.75 s through the nodes, against 1.56 s and 1.15 s with the store. A third run, on a saturated machine, timed out. What remains is the cost of the elections.

## A fleet's first creation

Each new log node of 0.3.0 made one more commit after its start. That commit is gone. A library client's first creation took
0.19 s with 90 log nodes, and 0.22 s on nodes of 0.3.0, so this method did not reproduce the reported 14 s. The benchmark now runs
each release's own command instead. With 270 log nodes on 12 saturated cores, the creation took 4.1 s. With 32 free cores it took 77 ms
for 90 log nodes and 118 ms for 270.

## Three fleets on one machine

With 270 log nodes and 150 page servers on 32 cores, creating 600,000 timelines took 32.5 s, and all log nodes had them 0.12 s later. The nodes read
520 MB from the store, where 0.3.0 had read 32 GB. Other writers' worst commit was 682 ms, and 457 ms in the deletion. Each of the 420 processes applies
the whole change, and they share the processors. One run.
