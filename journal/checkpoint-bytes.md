# Why checkpoints were larger than the log

## Problem

The region stored 1.2 bytes of runs for each logged byte, against a target of 0.6. Those PUTs filled the link and the processors that a zone's loss needs.

## Where the bytes went

The slice's live pages equal 60 s of its log, and its patches are random bytes at random offsets. A run of T seconds therefore has the size of the bytes that T seconds cover,
which can be computed for each timeline's rate. A model with those sizes and the real merge policy gave 1.22 for the region's checkpoints of about 12 s:

| Seconds between checkpoints | First runs | Merges, as they were | Merges at about 15 runs | Stored size, in live pages: as it was; at 15 runs |
|---|---|---|---|---|
| 2 | 0.88 | 1.89 | | 1.3 |
| 12 | 0.72 | 0.50 | 0.35 | 1.7; 1.9 |
| 20 | 0.65 | 0.38 | 0.25, at 12 runs | 1.8; 2.2 |
| 26, which is the timer's mean | 0.61 | 0.34 | 0.15 | 1.9; 2.9 |

The model omits indexes, which take about 30 bytes for each changed timeline, and it has no page images, because this load writes none. A merge writes the live pages once, however many runs it takes.
So both terms depend on how rarely a shard checkpoints, and the second also on how many runs it may have.

## Options

| Option | Verdict |
|---|---|
| Compress the blocks | The load's bytes are incompressible, and a page server takes PostgreSQL's WAL as filler. No load here could show a gain. Not built. |
| **`checkpoint_size` follows `memory_limit`, whose default doubles** | Chosen. 32 MiB were 12 s of a region's shard, and a quarter of the free memory permitted little more. |
| **Short memory starts the largest shard, one at a time** | Chosen. All shards above the mean had started together, at about 1.4 times its size instead of 2, and in the region 8 to 16 within 3 s. If the memory grows by another quarter, they still do. |
| **A large merge waits for 12 to 15 runs** | Chosen. A delay of 0 to 7 checkpoints had spread the merges, but the shards with short delays wrote the most. |
| **A log node's request counts only if the checkpoint releases enough** | Chosen. A full disk had forced the first row, which has 2.8 bytes for each, while incomplete segments filled it. The bytes that all shards may now retain are an eighth of its free space. |
| A `checkpoint_interval` of 60 s | The model gives about 0.56. It doubles the memory again, and the log that every replica retains and that a restart of both servers replays. Not chosen. |
| 32 runs | It saves 0.08, and stores five times the live pages. Not chosen. |
| Write changes from the cache, so that they need no memory of their own | It would permit any interval, and is a redesign of replay. Not built. |

## Measured

`bench pages --rate 8250KB --duration 900s` is a quarter of a region's server, without followers. Sizes are scaled to match. The figures are of the second half. The four ran side by side, once, at a load average of about 200
on 32 cores, where delivery was up to a minute late. That and their three hot timelines may explain why they exceed the model.

| Build | `memory_limit`; `checkpoint_size` | Checkpoints | Bytes for each logged byte | Cores | Peak MiB |
|---|---|---|---|---|---|
| `c8337474` | 410; 8 MiB | 1,164 | 1.51 | 0.195 | 989 |
| The new schedule | The same | 945 | 1.27 | 0.191 | 1,004 |
| `c8337474` | 820; 32 MiB | 583 | 1.07 | 0.163 | 1,088 |
| **The new schedule** | The same | 560 | 0.94 | 0.167 | 1,175 |

The rule for log nodes shows in [the run on a full link](merge-scheduling.md#measured).

## Cost

- **Memory.** A server with 16 GiB may take 8 GiB instead of 5.5. Its changes take about 1.2 GiB at the region's load instead of 0.6, and an outage of the store pauses timelines after twice the time.
- **Trimming.** A busy shard's log stays for up to 30 s instead of 12, as that of other shards always did. A restart of both its servers replays that much. A follower's takeover replays nothing.
- **Cold reads.** By the model, a shard of the region has 8 runs on average instead of 6, and stores 2.9 times its live pages instead of 1.7. A new server's prefetch reads that much more. I measured neither.

## What stands in the way

**The target of 0.6 is missed.** With this load, the first runs alone take 0.59 at the longest permitted interval. The model's total is 0.77.
