# The speed of a page server

## Problem

A server of the region must replay 200 MB a second of small records: 410,000 records in 135,000 timelines. One thread applied all of them, and two more
checkpointed, merged and cached. A scenario cannot show that limit on one machine, because the log nodes and writers need several times the server's
cores. My one attempt on a shared machine had a commit p50 of 4 s. `walbroker bench pages` therefore replaces the log nodes with three threads that compute each
timeline's log from a seed. They send no broker reports, and slow no writer, so it says nothing about overload control.

## Roofline

Estimates for a record of 490 bytes, from typical rates of this kind of processor:

| Step | Cost | At 200 MB/s |
|---|---|---|
| Receive and decrypt two copies, at 2.5 GB/s | 0.4 µs | 0.16 cores |
| Three cache misses, the record's checksum and one copy | 0.4 µs | 0.16 |
| Checkpoint and merge 2 bytes for each: MD5 at 0.6 GB/s, copies and the socket | 2.4 µs | 1.0 |
| Rewrite each changed page in the cache | 0.6 µs | 0.25 |

By this estimate the event loop's part fits one core three times, and most of the work is beside it.

## The profile

With three servers at the slice's rate, after [sparse runs](sleeping-pages.md), `find_position` was gone. The event loop was 53% of the process, at 2.6 µs for each record.
About 40% of that was sorting each timeline's last 64 KiB into pages: a tree lookup and a reallocation for nearly every record of a busy timeline.

| Option | Verdict |
|---|---|
| An event loop and sessions for each group of shards | Not built. It divides every batch and the memory limit, and multiplies sessions and wake-ups, at every load. |
| The consumer on its own thread | Not built. Pauses, restarts and deferrals rely on the order of one loop. I expected not to need it. |
| Never sort | A hot page would fill the memory in a store outage. |
| **Sort after 1 MiB while memory is free, and up to six threads for the shards' tasks** | Chosen. Most busy timelines reach their checkpoint unsorted. |

Buffers grow from 1 to 16 KiB, and each has 256 bits for its pages, so that a read skips most. Sorted deltas grow by half. The metrics are added once for each batch.

`bench pages --rate 25MB --duration 35s`, alternately, at a load average of about 100 on 32 cores, where latencies mean nothing:

| Build | Event loop, cores | Process, cores |
|---|---|---|
| Sparse runs | 0.295, 0.332 | 0.54, 0.61 |
| And later sorting | 0.261, 0.266 | 0.51, 0.52 |

An idle loop that answers the probes takes 0.08 of that. At 200 MB/s that machine starved the sources, and two runs gave no result.
One timeline of whole pages at 250 MiB/s took 2.1 cores there, 0.38 of them in the event loop, and 30% was MD5.

## On a quiet machine

Three alternating runs on 32 cores, of `072f9699` and of `723afedb`, which also has other changes to the consumer and the log nodes:

| Load | Before | After |
|---|---|---|
| `--mix bulk --rate 250MiB --duration 8s`: delivery p99, ms | 209, 9.7, 17.2 | 13.8, 11.3, 14.7 |
| The region slice with 10,000 idle timelines and half of the active ones probed: cores of three servers | 4.86, 4.81, 4.66 | 3.93, 4.12, 3.97 |
| The whole slice, shortened to 40 s: cores | not run | 1.64, 1.62, 1.69 |
| `--rate 200MB --duration 20s`: event loop, cores | 0.93, 0.96, 0.95 | 0.99, 0.99, 0.98 |
| Its delivery p99, s | 26, 26, 24 | 24, 21, 26 |
| Its source changes | 26, 57, 3 | 86,125, 55,649, 94,925 |

**The target of 200 MB/s is missed, and my estimate was wrong.** I had expected 0.65 cores in the event loop, from a profile with a quarter of the
timelines. The loop is saturated in both builds. In one profile of that state, at a load average of 44, about 45% of it was the consumer's hedge timers
(`BinaryHeap::pop`, `handle_hedge_timer`, `handle_tick`, `request_resend`), and under 15% receiving and applying. Once delivery is behind, those timers seem to keep
it behind. What starts it is not known, and may be the synthetic sources. Bound that work before dividing the loop.

## What remains

- MD5 is the largest symbol at high rates, 13% to 30%.
- After a checkpoint, the prefetch looks up each changed page in the cache again, and a merge once more: 6% at 200 MB/s.
- `Layer::list_deltas` runs twice for each checkpoint of an owner: 3%.
- The six threads and the default of `memory_limit` were not measured by themselves.
