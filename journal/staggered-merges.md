# When shards merge their runs

## Problem

In a run of eleven minutes on separate machines, the page servers' store threads went from 0.3 to 1.2 cores at about 365 s, and checkpoint PUTs from 177 to 370 MB/s.
Shards with equal loads that start together reach the same merge together. No run of 100 s gets that far.

## Options

The figures are from a model of sizes alone, with 16 equal shards. Live data is in checkpoints. The amplification counts each byte's checkpoint and its merges.

| Option | Live data of 12; 30; 100 | Verdict |
|---|---|---|
| As it was | Amplification 2.5; 3.5; 4.5. All shards merge at the same checkpoint. | |
| An older run joins a merge at 1.5 times the newer ones' size, instead of 2 | Up to 12% less from 15 to 100, and 5% more at 10,000 | It spreads nothing. Lower factors are much worse for large shards. |
| A limit on a server's concurrent merges | Not modelled | A slow store would then queue the merges that bound the number of runs. |
| **Each shard delays a large merge by its id modulo 8 checkpoints** | Amplification 2.1; 3.0; 4.0. The peak is 0.63; 0.5; 0.5 of the former. | Chosen. |

A shard then has up to 15 runs, so an uncached read may make that many requests. The mean stored size rises by 12%, 7% and 6%, and by 29% with live data of 4 checkpoints.
The delay applies only while checkpoints are 5 to 60 s apart: a bulk load needs its merges at once, and an idle shard must settle. **It was not measured on a cluster.**

## The diagnosis was wrong

With the delays, the second long run still went into overload, at 580 s. In both runs that was the moment at which offloading began, which I had taken for a coincidence. The servers' own counters show otherwise:

| Six page servers | Checkpoints a second | Merges a second | Log nodes above half of their budget |
|---|---|---|---|
| First run, until 340 s; from 380 s | 4.2 to 5.0; 33 to 49 | 0.5 to 3.0; 3.9 to 7.5 | 0; mostly 1 to 4 of 9 |
| Second run, 520 to 580 s; from 600 s | 4.6 to 5.0; 41 to 49 | 0.6 to 1.1; 4.5 to 7.5 | 0; mostly 1 to 4 |

One log node above half of its budget made every shard with a timeline on it checkpoint every 2 s. Offloading holds an aged node at 50% to 54%, so that never ended. Small runs need more merges, and at that interval no merge was delayed.
The checkpoints freed almost nothing, because incomplete segments filled the disks. `bench pages --rate 33MB --duration 75s` has the cost, in two runs of each, side by side:

| Checkpoints | Cores | Beside the event loop |
|---|---|---|
| By size, 75 in all | 0.59, 0.59 | 0.28, 0.29 |
| Every 2 s, 675 in all | 0.94, 0.95 | 0.63, 0.65 |

| Option | Verdict |
|---|---|
| The log node asks only if bytes that wait for a checkpoint fill its disk | Exact, but it needs a new field and a sum over all replicas. Not built. |
| An interval that shortens as the disk fills | A small disk passes through the range within one interval. Not built. |
| **A consumer follows the request only within 512 MiB of 5/8 of the budget** | Chosen. No append is refused below that. Budgets up to 4 GiB behave as before, and with those of the two runs the limit is 59% and 60%. |

## Merges yield

At the region's whole load, checkpoints were pending for 5 to 25 s without a store error, until timelines paused. Merges share their threads, their buffers and the link.

| Option | Verdict |
|---|---|
| Threads with a low priority | They hold the cache's locks and own pooled connections, and other processes could starve them. Not built. |
| A rate in proportion to the checkpoints | It must exceed the mean amplification, which is near the observed peak. Not built. |
| **While the event loop has a backlog or a checkpoint is slow, all merges share two parts a second** | Chosen. A bulk load and a shard with over 24 runs are exempt, so the stored size stays bounded. |

**Its gain was not measured.** The pending checkpoints may also have waited for the store or the tunnel.

## What remains

[Later changes](checkpoint-bytes.md) replaced the delays, and [ordered the merges](merge-scheduling.md).

Checkpoints stay larger than the log. Each byte is written once as a change, and once more whenever the newer runs outweigh the oldest, which is the price of storing at most twice the live pages.
The rest is the price of few runs. Compressing the blocks would cut both, and needs a new format.
