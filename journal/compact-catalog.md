# A catalog of 20 million timelines

## Problem

Each node held an `OrdMap` of 72-byte specs: 3.6 GiB, and 6.2 GiB at a start, which decoded one snapshot of 650 MiB into a vector first. A warm restart took 12.6 s.
That snapshot was written again every 28 s under churn. Clients loaded it too, and failed above 16 million.

All figures below are from release builds on 32 shared cores, at a load of 65 to 105 unless stated. Times are therefore upper bounds, and most are single runs.

## Representation

| Option | Verdict |
|---|---|
| Smaller specs in the same map | Argued: 1 GiB allows 53 bytes, and the fields need 69. |
| A sorted snapshot and a map of recent changes | The plan. Argued: merging them rewrites everything, two versions on different snapshots have no cheap difference, and every reader needs both paths. |
| **A persistent B-tree whose leaves pack up to 64 rows** | Built. Each column is as wide as its largest value in the leaf, so a row takes about 27 bytes. There is no merge, and a difference reads only copied leaves. |

The API now returns specs by value. `cargo bench -p walbroker-remote-store --bench large_catalog`, with 90 log nodes, 720 shards and a million tenants:

| Measure | Result |
|---|---|
| Start from the cache, three runs | 1.4, 1.5 and 2.5 s; peak 618 MiB |
| Start from a directory store | 2.5 s; peak 793 MiB |
| First start, with writing the cache | 17.7 s, with a sync after each of 305 parts. It now syncs every 8 MiB, which was not timed. |
| Random lookup | 2.2 µs |
| Applying a creation; finding it in a difference | 9 µs; 3 µs |
| Scan for one node; for one shard | 244 ms; 190 ms |

An index by node or shard would cost at least 16 more bytes for each timeline, so those stay scans. The moves in progress have their own set, because they were scanned at every version.

**A wrong guess:** that replaying changes needs no further memory. After 410,000 random changes, a start from the store took 1,102 MiB. The likely cause is glibc, which reuses a freed leaf only in
the arena that has allocated it: the parts were packed on twelve threads. One thread now copies the leaves and applies the packs, one batch at a time. **That was not measured again.**
A version that is held for long also keeps 1.3 KiB for each later change.

With real processes and 20 million timelines of stopped nodes:

| Measure | Before | After |
|---|---|---|
| Log node; page server, MiB | 3,704; 3,798 | 624; 597 |
| Their peaks during the creation, MiB | | 940; 687 |
| Warm restart until ready | 12.6 s | 3.4 and 4.1 s, peak 571 MiB |
| Page server restart | 14 s | 8.0 s, peak 610 MiB |
| `status`; `node list`; `Client::connect` | Failed | 0.19 s in 29 MiB; 0.12 s; 0.23 s in 11 MiB |
| `timeline list --tenant`, with no match; `--limit 1000` | Failed | 0.56 s; 0.12 s, both in 27 MiB |
| `timeline list --limit 500000` | Failed | 3.8 s in 67 MiB, so pages went from 50,000 to 25,000 |

Two nodes that had been stopped during the creation then peaked at 5 GiB: a node holds every batch until a peer verifies the last one. It now folds all but the latest into an unverified catalog,
which only the simulation has checked. Two committers peaked at 3.1 GiB in the same run, probably because a client of the lagging node sent an old `base_version`, and they read every batch since. [large-restarts.md](large-restarts.md) and [creation-latency.md](creation-latency.md) continue this entry.

## Snapshots

| Option | Verdict |
|---|---|
| Rewrite only the changed ranges of ids | Argued: random ids change every range between two snapshots. |
| Differences from a base | Argued: the author needs the base's catalog, which doubles its memory, or a rule for merging every field of a batch. |
| Fewer snapshots | Argued: a start would read 70,000 batches, and so would a client that needs only addresses. |
| **A base, and packs of the unchanged batches** | Built. A new base follows once the packs reach a sixteenth of it, so a change is stored about 18 times in all. |

In 4,096 versions with 100 changes each, the 16 snapshots wrote 545 MiB instead of 16 whole catalogs. Nearly all of that was one new base, whose budget the initial creations had partly used.

The cache has the same parts, before its header, so that a truncated file has no version. A restart used to rewrite it at the first change, and now appends.

## Listings

A page is a selection on an ordinary watch, so it inherits the rules for outdated nodes, and a 0.5.0 node answers it with everything. The node names the next page's id: a short page
is not the end, because its timelines can be deleted. `Client::connect` still lists up to 250,000 timelines, so that programs of smaller fleets see no change, and a consumer selects its own above that.

## Commits

Three log nodes and two page servers, a store with 25 ms at the median and 200 ms at p99, and one client that creates, opens and appends 500 times a second for 20 s.
The four variants ran side by side at a load of about 45, where an ordinary append took 10 ms.

| Variant | Until the first commit, p50 / p99 ms | Versions |
|---|---|---|
| All changes | 227 / 445 | 188 |
| The predecessor is checked after the last commit's verification, and not beside it | 294 / 606 | 141 |
| No hedged store requests | 240 / 498 | 154 |
| Each author gets the whole batch | 225 / 416 | 185 |

The last shows no gain at 50 authors for each batch. It stays because a batch of replica moves has a megabyte. At 2,500 a second, p99 was 415 ms. **The target of 300 ms is missed.** With a zone frozen and a store four times as slow,
p99 was 2.1 s before the early check. What remains is two rounds of a PUT and a verifying GET. A committer's local copy of the tombstone archive saves one GET for each creation, which was counted and not timed.

At 5,000 a second from four clients, 46% of the creations timed out, and other writers' p99 was 57 ms. Late answers make clients call further nodes, which looks like the cause. A client now merges 5 ms of
creations into one call. Its only run was at a load of 230, where each node got a quarter of a core and 85% failed, so **its gain is not shown**.

A committer that loses two races in a row now says so in its status, which every node passes on, and the winner then pauses once. The earlier attempt paused without knowing of a loser, and so cost every fleet.

## Replica moves

A move takes two rounds however small it is, so 256 at a time gave 245 a second. The window is now 256 plus the moves that have finished in the last eight rounds, up to 32,768. A plan covers 65,536 timelines,
and a cursor takes it past those that cannot move.

One of three nodes with 200,000 empty replicas was replaced in 48 s: **4,200 a second, against a target of 10,000**. Other writers' p99 was 95 ms. The coordinator's probes took 45% of the profile, so it no longer
asks the staying members while the leaving node is dead and the copy is young. A staying node's event loop takes about 80 µs for each move. Under churn and a load of 200, 217,000 moved in about 70 s.
One coordinator does all of this, so a zone's 30 new nodes share that rate. Reaching it for each needs one catalog change for a whole range of timelines.

## Open

The tombstone archive is rewritten whole after each 65,536 deletions, and every log node copies it: 690 MB after one day at 500 deletions a second. `node drain`, `node remove`, `rebalance` and offline
commands still hold the whole catalog.
