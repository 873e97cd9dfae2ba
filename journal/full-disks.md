# Log nodes whose disks stay full

## Problem

Nine log nodes carried the region's load [for 580 s](where-the-time-goes.md#eleven-minutes-again). Their disks of 22 GiB then reached half of the budget, they stored 177 MB/s of partial
segments where 36 were needed, and the fleet stayed overloaded. Their writes had already grown from 104 to 174 MB/s for 50 appended.

The slice shows the same after 60 s with `disk_budget = "6GiB"`, 10,000 sleeping timelines, and rates of 1.6 for the quiet class and 10 for the busy one. On one shared disk:

| Seconds | MiB used; live | Offloads a second on a node | Cores of the log nodes; of the page servers |
|---|---|---|---|
| 30 to 40 | 2,275; 1,774 | 0 | 2.7; 2.0 |
| 60 to 70 | 3,128; 2,000 | 82 | 3.7; 2.6 |
| 100 to 110 | 3,598; 1,883 | 552 | 7.5; 4.0 |
| 120 to 130 | 4,145; 1,554 | 598 | 6.5; 3.7 |

214,000 appends failed. There were four causes.

1. **The trigger was the disk's use, which an offload does not lower.** It turns live bytes into garbage. Until compaction had freed that, the node offloaded ever smaller tails, and their reads took the disk from compaction.
2. **The largest tails went first.** Those are of fast timelines, whose segments are soon complete, and must then be read back from the store.
3. **Garbage was limited to a fifth of the live bytes,** so compaction copied files whose bytes were about to be trimmed. It also forced a checkpoint after each 32 MiB, which gives every active timeline another extent.
4. Above half of the budget, [every shard checkpointed each 2 s](staggered-merges.md).

## Options

A model of the files' sizes and extents, with the slice's classes and 22 GiB, for the second half of 40 minutes. It offloads exactly the excess over a set point. Copies are per appended byte, beside the 2.1 of the log and its checkpoints.

| Live bytes held at | Disk use held at | Other change | Copies | Offloaded share; object | Kept |
|---|---|---|---|---|---|
| 0.41, the largest tails first (as it was, at best) | 0.49 | | 1.93 | 0.37; 624 KB | |
| 1/3, the slow ones first | 0.40 | | 1.91 | 0.24; 464 KB | |
| 1/3 | 7/16 | | 1.30 | The same | |
| 1/3 | 7/16 | Merge only the older half of the young runs | 1.29 | | No |
| 1/3 | 7/16 | That, and merge early instead of reclaiming | 1.30 | | No |
| 1/3 | 7/16 | That half, and prefer old files for reclamation | 1.04 | | No |
| 1/3 | 7/16 | That half, and reclaimed bytes go to tier 1 | 1.08, with three times the extents | | No |
| **1/4** | **7/16** | | **0.63** | 0.24; 327 KB | Yes |
| A budget of 200 GiB, which never fills | | None; merge only the older half | 0.72; 0.63 | 0 | |

The room for garbage decides, and the order of the copies hardly matters. At a quarter, a full disk copies no more than one that never fills, and 0.24 is all that the quiet timelines append.
The price is that a node between a quarter and 0.41 of its budget now offloads, which it did not.

## What changed

| Change | Its own effect |
|---|---|
| Gradual offloading from a quarter, in proportion to the excess, of tails that would stay long. Each step samples 2,048 awake replicas instead of sorting all | The model's rows |
| Garbage up to 7/16 of a large budget | The model's rows. The slice's merge threads had taken 0.4 to 0.5 cores from 80 s, when its 12 GiB reached a third |
| Full speed only if live bytes exceed a third, or the use 5/8 | Ends the first cause. Not measured alone |
| Reclamation forces no checkpoint, and leaves the inputs of a running merge to it | Not measured alone |
| An offload reads only its own blocks, and 1,024 files stay open instead of 128 | Not measured alone |

## Measurements

Single runs on a machine with a load average of 80 to 330, at real-time priority. The new build had no link-time optimization, which cost it 8% before the disks filled. Neither has the change to the fourth cause.
The load is that above, with the quiet bytes in 10,000 timelines, for 150 s and on tmpfs. Rates are those from 100 s on.

| | Before | After |
|---|---|---|
| Commit p99; delivery p99, ms | 21; 6.6 | 3.6; 1.5 |
| Partial segments stored, for 3.4 to 3.6 GB that remain | 4.7 GB | 3.6 GB |
| Offloads a second on a node | 110 to 247 | 153 to 190 |
| A node's writes, MB/s | 215 to 232 | 187 to 212 |
| Cores of the log nodes; of the page servers | 5.0 to 6.3; 3.0 to 4.0 | 5.3 to 5.9; 2.8 to 3.0 |
| Peak disk use, of 6,144 MiB | 3,156 | 2,951 |

**That budget is too small to gain much.** It holds two minutes of appends, and bytes that await a page checkpoint or belong to fast timelines fill 0.19 of it. The live bytes therefore stay at a third, and garbage at a quarter of them.
With the three nodes on one disk beside other work, the new build failed too, with 350,000 appends: the nodes together asked for 800 MB/s. Another with gradual offloading and the garbage limit alone failed 394,000.

The store's benchmark now offloads too. With `--seconds 840 --disk-budget 22GiB --idle-timelines 10000` on tmpfs it has the size of the nine nodes, and ran once:

| Minutes | Written; read, MB/s | Cores |
|---|---|---|
| 2 to 6, before offloading | 104 to 132; 13 to 45 | 0.28 to 0.35 |
| 7 to 14, offloading | 129 to 142; 58 to 78 | 0.34 to 0.40 |

Its peak use was 0.47 of the budget. Those nodes had written 174 and read 103 MB/s before they began to offload. The old store did not run this benchmark.

## Not solved

- The fleet of nine nodes was not repeated with this work.
- An offload takes about 2 ms of processor time: a listing, a PUT or a GET, the checks of the store, and a read for each of its extents.
- A disk without the bandwidth for compaction still delays commits. Continuous reclamation was [paced later](compaction-slack.md).
