# Batching only under contention

## Problem

In 0.3.0, `Pacer` delayed input whenever other processes used 8% of the machine. On a machine per node, the network's own processing
is enough for that, so every stage paused although three of four cores were idle. Commit p50 was 12 to 16 ms, and 6 to 10 ms with batching
off. A writer that waits for each commit took 7.6 ms beside other clients, and 1.3 ms alone.

Batching is still needed when 140 nodes share 32 cores: a wake-up costs as much as dozens of messages, and loops that share processors
do not batch by themselves.

## Signals

Both come from `/proc/thread-self/schedstat` of the loop's thread, at the reference load per node.

| Set-up | Wait in the run queue over run time | Mean wait per wake-up |
|---|---|---|
| A tenth of the fleet, a 4-core virtual machine per node, no batching | 0.15 to 0.55 | 16 to 100 µs |
| A quarter of the fleet on one 8-core machine, batching at 8 ms | 0.8 (writer), 1.43 (log node), 1.8 (page server) | 284 to 675 µs |

- **The loop's utilization** was rejected on paper. A saturated loop already batches, and a starved one has a low utilization.
- **The mean wait per wake-up** depends on the processor and the hypervisor, and its two ranges nearly meet.
- **The ratio** has no unit, and was chosen, with a target of 0.75. The first guess was that an idle machine has a ratio near 0. Waking an
  idle virtual core counts as waiting, so it reaches 0.55.

An integral controller sets the interval between 0 and `batch_interval`. A pause follows only an iteration with messages of at least four
timelines, because a lone writer that waits for each commit gains nothing from it.

A new session's first request waited for a second iteration, since the socket was registered after the poll. It is now read in the iteration
that accepts it.

## Gains on a tenth of the fleet

A 4-core virtual machine per node, TLS, four writers and a 1 ms generator tick, which adds 0.6 ms. *Bare* is a quorum round trip with one
synced 4 KiB overwrite, measured at the same time. Ranges cover the writers of one to three runs.

| Build | Commit p50 above bare, ms | Cores of a log node's loop |
|---|---|---|
| 0.3.0 | 8.6 to 9.1 | 0.16 |
| This pacer | 2.6 to 3.3 | 0.28 |
| With [zero-filled log files](commit-path.md) too | 1.1 to 1.75 | 0.33 |

At eight times the load, in one run each, jemalloc changed a log node's loop by less than the noise (0.41 to 0.55 cores for both), and added
25 MiB, or 80 MiB on huge pages. It saved a page server 10%. [glibc stays](allocator.md).

## The whole fleet saturated the writers' network

A tenth of the fleet hid a cost. A writer with sessions to 90 log nodes sends nearly every append and announcement as its own packet: about
80,000 TCP segments a second for 19,000 appends. The test network is a user-space tunnel, which that rate saturates while the writer still has idle
cores. The busiest timeline's connections fell to 1.1 MB/s with a round trip of 600 ms, and it got `BufferFull`.

The same 140 nodes served four builds of 20 writers in turn, once each. Cells are about the median writer's, in ms, with a 5 ms generator tick.

| Writer | Bare | Commit p50 | `get_page` after a commit, p50 | Busiest writer's commit p99 |
|---|---|---|---|---|
| Paced only by its run queue | 20 | 23 | 21 | 9,175, with `BufferFull` |
| 0.3.0, always 8 ms | 5.3 | 13.7 | 7.2 | 35 |
| A third of the median latency's excess over the minimum | 13.3 | 19 | 16 | 2,753 |
| **An integral controller on that excess** | 6.4 | 15.4 | 9.9 | 38 |

The proportional rule was the first guess. It settles while the path is still saturated, and a higher gain would latch, since a pause is part of
the latency that it measures. `BatchIntervalController` samples from the flush and subtracts a whole interval, so it returns to zero without a queue.
A cap on packets per second was rejected on paper: it would cost 7 ms on a network that needs none. So was the kernel's round-trip estimate, which
delayed acknowledgements inflate on quiet sessions.

## The writer batches for a busy disk

The commit latency does not tell a queue in the network from one at the disk. These are alternating runs of `bulk-neighbour` with a surge of only 3 s, on eight
cores of a shared machine. Neither prototype is merged, because neither has run on the whole fleet.

| Writer's interval | Quiet commit p50, ms | p99, ms | Bulk MiB/s |
|---|---|---|---|
| From the run queue and the latency | 10.4, 10.8, 9.3 | 22, 22, 20 | 316, 390, 351 |
| From the latency alone | 7.4, 9.2, 8.8 | 62, 19, 17 | 443, 403, 468 |
| Zero | 5.1, 6.1, 12.9 | 12, 14, 34 | 480, 380, 182 |

The last run of the last row overlapped a whole fleet on the same machine. Both prototypes also keep a log node's interval when its loop changes threads.
