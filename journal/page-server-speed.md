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

## Threads

At 100 MB/s, `b0e24406` took 2.03 cores, 0.61 of them in the event loop. That was 25% consumer, 24% replay, 18% allocator, 13% kernel and 5% decryption and decoding.
So 200 MB/s needs more than one thread even without the hedge timers.

| Option | Verdict |
|---|---|
| An event loop, with its own sessions, for each group of shards | Still not built. It scales everything, but each log node would send several times the frames, at every load. |
| One reader that routes replies to an event loop for each group | Not built. It adds a wake-up of each loop to every batch, and divides the memory limit. |
| **The loop keeps all decisions. Threads apply a large batch while it receives the next** | Chosen. A batch is large only near saturation, so other loads pay nothing. |

The threads divide the timelines by a hash of the id, and not by shard: that needs no lookup, and a busy shard can use several. The consumer already dropped the queued chunks of a replaced stream,
so reading ahead needed one rule: the queued batch is applied before any input that may change a claim. The consumer and the socket reads remain on one thread, and are the next limit.

`bench pages --rate 200MB --duration 30s`, one run each at real-time priority, on 32 cores with a load average of 80 to 190:

| Build | Delivery p50 / p99, ms | Cores; the event loop's |
|---|---|---|
| The threads alone | 259 / 20,500 | 3.7; 0.92, of which 60% hedge timers |
| With the consumer that does not hedge its own backlog, and the first five changes below | 11 / 163 | 4.8; 0.87 |
| With all of them, at twice the load average | 48 / 399 | 4.8; 0.91 |
| The same, twice, with the nodes on eight cores | 5.7 / 117; 22 / 210 | 4.0 and 4.4; 0.83 and 0.90 |

**Threads alone did not end the collapse.** The consumer's change was needed too, and was not measured without them.

The same load on an idle machine, alternately, with the nodes on eight cores, a `memory_limit` of 4 GiB and a `cache_size` of 7 GiB:

| Build | Delivery p50, ms | p99, ms | Maximum, ms | Cores; the event loop's | Source changes | Peak MiB |
|---|---|---|---|---|---|---|
| `b0e24406` | 4,131; 5,358; 4,694 | 28,901; 31,834; 31,244 | 32,000 to 33,000 | 2.8 to 3.5; 0.98 | 82,000 to 106,000 | 4,500 to 4,580 |
| `d21fdef8` | 12.5; 8.0; 7.5 | 425; 104; 105 | 2,003; 135; 163 | 3.6 to 3.7; 0.82 | 17,000 to 28,000 | 5,140 to 5,340 |

**The server keeps up, but the p99 of 30 ms is still missed.** On the busy machine, the busiest source took 0.6 cores, so the event loop is the limit. Applying is now a small part of it. The consumer is a
quarter, the allocator a fifth, and the kernel, decryption and copies another fifth. Reports, sweeps and checkpoints, which cost for each awake timeline, are much of the rest. I did not find out
why sources change, nor what took 2 s in one run. The next step is to read and decode the sockets on a thread of their own, which also takes their buffers out of the loop's heap.

## Work beside the event loop

A build took ten minutes on that machine, so the changes were not timed one by one. These are the shares of their symbols in the whole process, before and after, from profiles at 100 and 200 MB/s.

| Change | Symbols | Share |
|---|---|---|
| Yield after 512 pages instead of 128 | The store threads' wake-ups | 9.7% to 6.4% in the first profile after it, and 10.5% and 8.7% in later ones: **no clear gain** |
| No prefetch after a complete update of the cache | The cache's `peek`, and the listing of changed pages | 6.3% to 4.0% or less |
| Part buffers are reused | Page faults and zeroing | 10.8% to 0.8% on this virtual machine. An earlier profile had only 1.8%. |
| A run's search starts where the last ended | `find_version` and `find_index` | 3.0% to 2.4% |
| An image or a single patch needs no merge | `DeltaMerger` | 3.7% to 2.2% to 2.8% |
| The next timeline's changes are prefetched | `list_deltas` | 3.3% to about 1.2% |
| Cached pages are updated in place | The store threads' allocator; the cache's lookup | 10.8% to 9.0%; 5.6% to 6.8%, which now includes the write |
| Sorted deltas and layers come from the pool | The event loop's `_int_malloc` | 3.0% to 2.5%. In the region slice, 7.0% to 9.3%: **no gain** |

Together they took the 100 MB/s from 2.03 to 1.56 cores, and the p99 from 27 to 9 ms, in one run each.

My guess was that the thousands of small blocks that a checkpoint frees make the event loop's allocations slow. Call stacks later showed the large buffers of socket reads instead, and nearly all samples in two
instructions of `_int_malloc`, which fits glibc's walks along its bins of large blocks. The pools keep the release of a checkpoint short, but that cost needs another allocator or reused socket buffers.

## The event loop's cache misses

**The source changes were the benchmark's.** Its sources answered a request to resend with an empty message, which the consumer rightly took for invalid data, and they reported no load.
They now resend like a log node.

At 200 MB/s the event loop was 17% allocator, 30% consumer, 13% sockets and decryption, and about 15% checkpoints. The consumer's prefetch missed one of the three cache lines that it was meant to load, and `claim` and
`resend_lsn` lay beyond them. A thread for the sockets would move 13% and add a hand-over to each batch, so I removed work instead.

| Change | Symbols | Share of the event loop |
|---|---|---|
| [jemalloc](allocator.md#jemalloc) | The allocator | 17% to about 3% |
| Streams are aligned, and all three lines are prefetched, also for hedge timers | `handle_data` and `handle_hedge_timer` | 10.7% to 2.3% |
| Hedge timers with one time share an entry | `BinaryHeap::pop` | 3.8% to none |
| The index of the streams has 4 bytes for each, and the batch's vector is reserved | `handle_link_event` with its lookups | 11.4% to 8.9%, and **no gain in latency** |

`bench pages --rate 200MB` with the corrected sources, alternately, at real-time priority and a load average of about 100. The builds with jemalloc had its background thread from their start.

| Build | Seconds | Cores; the event loop's | Delivery p50, ms | p99, ms |
|---|---|---|---|---|
| `0c40b1bf` | 20 | 4.2; 0.89 | 9.4 | 121 |
| With jemalloc | 20 | 3.5; 0.86 | 6.2 | 55 |
| And the prefetch, the yielding merges and the rule for disk pressure | 20 | 3.5; 0.79 | 6.0 | 34 |
| The same | 30 | 3.6; 0.77 | 3.7 | 39 |
| `0c40b1bf` | 30 | 4.5 to 4.6; 0.87 to 0.89 | 14.4, 10.7, 8.2 | 269, 285, 124 |
| With all changes | 30 | 3.6 to 3.9; 0.76 to 0.79 | 4.0, 4.3, 4.6 | 43, 63, 56 |

Most runs had no source change. Some had up to 20,000, and the one that I traced was balancing after an uneven start.

**The p99 of 30 ms is still missed.** The bookkeeping of a checkpoint is about 15% of the loop, or 18 ms for each, in two or three bursts over the shard's 8,400 timelines. It would have to run in slices.

**So are the slice's 1.2 cores:** with jemalloc alone it took 1.79 against 1.94, and the later changes were not measured there. The event loops were 55% of that, the store threads 23%, and the scenario's reads 21%.
No symbol of the loop but the scheduler's has over 7%: it wakes for each small batch, and hashes the applied log for the checker.

## Beyond capacity

`overload.toml` with a surge of 8, log nodes on all cores, and the page server on one core that builds also used. It carried 91.5 MiB/s, in one run. No source changed and no append was rejected.
The heavy tenant's commit p99 rose to 440 ms and the light one's stayed at 3.2 ms. **The light tenant's delivery p99 rose to 301 ms,** against 45 ms after the surge: it shares the sessions, in which
the backlog waits until the server has been behind for 80 ms. Only a fair order on the log node's side, with a smaller window, would avoid that.

## What remains

- **The region slice takes more than its 1.2 cores.** Of 2.09 before these changes, reads took 22% at 190 µs each, mostly in gRPC and its wake-ups. The event loop's wake-ups took 8%, its allocator 10%, and MD5 6%.
  One run after them took 1.83 cores, but its commits stalled on a shared disk, so it shows no gain. Fewer wake-ups would cost latency on an idle machine.
- Its memory is mostly the cache, which holds every written page on a machine of this size. It rose from 1.9 to 2.1 GiB in those runs of 70 s, which fits the entries' new space for patches.
- MD5 is the largest symbol at high rates, 13% to 30%.
- A claim lists every position of its shard on the event loop.
- The six threads and the default of `memory_limit` were not measured by themselves.

## On machines with four cores

All runs of this section shared 32 cores with a load average of 150 to 230, and had priority over most of it.

**The event loop waited for the replay threads' processors.** In the region those threads computed for 10% of the time and were in the run queue for up to 185%. A batch ends only when each has run, even if the loop has done
all its jobs. A loop that is behind has large batches, and so waited at each. It now adds up what the threads save and what it waits. After a net loss it works alone for fifty times that loss, and at most 1 s.

`bench pages --duration 30s`, with the server on four cores, the two variants side by side, one run each:

| Load | Before: delivery p50 / p99, ms | After | Event loop's cores: before; after |
|---|---|---|---|
| 100 MB/s, with three busy loops on those cores | 402 / 14,131 | 47 / 336 | 0.40; 0.49 |
| 150 MB/s, with only the machine's other work | 650 / 20,857 | 75 / 1,932 | 0.65; 0.76 |

An idle machine was not measured. There the threads should never rest.

Three smaller changes were measured together, in one run of the slice with two servers, of which each replays everything and one had the changes. Its `memory_limit` was 3 GiB.

| Change | Thread | Cores before; after |
|---|---|---|
| [Cancelled hedge timers](page-server-cost.md#cancelling-the-timers), and no early sorting below half of the memory. The limit had been a quarter, and a server of the region uses two fifths | Event loop | 0.563; 0.500 |
| A patch within a patch of a cached page overwrites it. A nearly full page had been merged and copied at almost every checkpoint | Store threads | 0.169; 0.156 |

**Page faults were 22% of a server in the region's first minute, and I removed none.** They follow the growth of the resident size: the store threads' kernel time fell from about 0.4 to 0.07 cores when that ended.
On one machine, two thirds of the faults were growth. A host that backs its guest's memory lazily probably makes each dearer. Larger checkpoints add 0.6 GiB to that growth.

### Why reads stalled with 10,000 idle timelines

The scenario then probes nearly half of the active timelines, which is 14,000 reads a second instead of 2,200. A read takes 100 to 190 µs on the one gRPC thread, with a flat profile. That is the doubled processor time.
When a server is lost, its follower's thread saturates, and readers hedge every read that takes over 10 ms. With two servers, few appends and one server paused, that thread was running for 49% of the time and in the run queue for 51%.

| gRPC threads, side by side, twice | Read stall p99, ms | Reads | Their cores | Their cores at the slice's rate |
|---|---|---|---|---|
| **One** | 889, 432 | 197,000, 219,000 | 0.48, 0.49 | 0.20 |
| Four, in one runtime | 465, 146 | 267,000, 279,000 | 0.96, 1.02 | 0.28 |

Four threads wake each other for each request, and a machine of the region has no core for them, so I kept one. Runtimes that each own some connections would avoid that cost, and need a change of the listener.

**The slice's 1.2 cores are still missed.** For 80 s without a fault, it took 1.73 cores at `c8337474` and 1.56 after these changes and others of the same day, with 0.85 and 0.64 bytes of runs for each logged one. That is one run each, and ends before the large merges.
A fifth of its cost is the scenario's reads, and about a quarter of the event loop is system calls and wake-ups, which only later delivery would reduce.
