# The cost of a page server's event loop

## Problem

One thread applied the log, served gRPC and talked to the broker. At the reference load, 15% of it was in the allocator, mostly
in `_int_malloc`. Call stacks showed that socket buffers and batch vectors paid more of that than page changes did. The probable
cause is the heap that changes left: buffers of every size, freed by the thousand at each checkpoint.

## Changes

Three builds ran side by side for 62 s, each as 3 log nodes and 2 page servers with the reference load per page server. This is one
round, at a load average of 120 on 32 cores. The first build also lacks a quarter of an hour of unrelated commits.

| Build | Event loop, cores | Allocator's share of it | Both servers, cores | Read p99 ms |
|---|---|---|---|---|
| `7bac23b` | 0.158 | 15% | 0.343 | 39 |
| Pooled buffers of 1 KiB, sorted into pages from 64 KiB; a prefetch pass in the applied log | 0.138 | 10% | 0.302 | 33 |
| **That, with gRPC on its own thread** | 0.100 | 8% | 0.300 | 28 |

Two rounds at four times the load overloaded the writers of every build, so their totals mean nothing. The allocator's share fell
from 19% to 10% in both.

The thread adds two wake-ups to each read. It was not measured with the whole fleet on one machine.

## What remains

- 0.15 cores a server is 7.5 for the fleet, against 1.5 in a model with no pages, followers or checkpoints.
- Before these changes, the event loop spent 13% receiving from sockets, 11% in the consumer, 9% in the checker's applied log,
  9% applying with its prefetch, and 4% measuring lags.
- The broker session stays on the event loop. Its handling was 2.4%, and does not grow with the append rate.
- Socket reads and each batch's vectors still allocate.
- A log of patches with no sorting was rejected on paper. It allocates nothing, but a hot page's memory and read time are unbounded.

## Hedge timers defeated the batching

In `rack-loss.toml` at full size, page servers took 7.7 to 8.0 cores at `0c40b1bf`, against 6.1 to 6.3 in 0.5.0. The runs below have a fifth of its
load: 18 log nodes and 10 page servers on 6 cores, for 28 s with the fault from 20 to 26 s. They had real-time priority on a loaded machine, whose
scheduling differs from the default one. Threads were measured for 10 s before the fault.

| One run each | Page server, thousandths of a core | Its event loop | The loop's wake-ups a second | Log node |
|---|---|---|---|---|
| 0.5.0 | 138 | 81 | 158 | 208 |
| `e5b9cb55` | 179 | 127 | 481 | 160 |

A batch interval of 4 ms permits 250 iterations a second. But a standby's notice that precedes the primary's bytes starts a hedge timer, which is
never cancelled, and each due timer read all sockets. That read started the next timer. Beside a source in the consumer's rack, the standby sends only
notices even for quiet timelines, which probably made such timers common. No run isolated that commit.

**In `1ba99906`, a timer waits for the next iteration, if the sessions are batching and that is at most 4 ms later.** One build selected the behaviour by a
variable. In the first three runs, half of the page servers had each variant. Cells are before → after, in thousandths of a core.

| Run | Page server | Its event loop | The loop's wake-ups a second |
|---|---|---|---|
| 18 log nodes | 168 → 135 | 120 → 97 | 574 → 339 |
| The same, with the halves exchanged | 167 → 140 | 119 → 99 | 567 → 345 |
| 60 log nodes, on 8 cores | 194 → 153 | 138 → 111 | 569 → 357 |

Five pairs of runs then had one variant in the whole fleet:

| Variant | Page server cores | Log node cores | Delivery p50, ms | Delivery p99, ms | Failover stall p99, ms |
|---|---|---|---|---|---|
| Before | 1.58, 1.56, 1.65, 1.63, 1.61 | 2.82 to 2.90 | 2.4 to 2.8 | 6.3 to 7.0 | 47, 68, 41, 130, 48 |
| **After** | 1.41, 1.48, 1.51, 1.51, 1.41 | 2.90 to 2.95 | 3.3 to 4.1 | 7.5 to 10.0 | 57, 131, 83, 42, 49 |

Page servers gain 9% there, and log nodes lose 2%, probably because the pacers spend free processor time on shorter intervals. Delivery takes 1 ms
longer at the median and 2 ms at p99. **The stall did not improve,** and varies more than any difference. Nothing changes while the sessions are not batching.

**The change is reverted.** It saved 2% of the fleet's processor time, and made every delivery later, although the stall is the number that matters.

### What stands in the way

The targets of 3.5 cores for page servers, 9 for log nodes and 30 ms for the stall are **missed**. The change was not measured at full size.

- **Processes and sessions cost much without load.** With all 140 processes and a fiftieth of the load on 8 cores, a page server took 0.050 cores and a log
  node 0.047, or 2.5 and 4.2 for the fleet. 0.5.0 took 0.048 and 0.053. So the guess was wrong that the new probes, watches and digest comparisons caused the rise.
- **The profile is flat.** Apart from context switches (9%), a page server's largest symbols are the prefetch of timelines (3.9%) and the consumer's handling
  of responses (2.9%). `recv` is 11%. On a log node, `send` is 13% and no symbol exceeds 3.1%. The replay threads did not run measurably.
- **Returning free memory** takes 0.003 cores of a page server and 0.005 of a log node, on the `memory` thread. Page faults are 2% and 3% more. A longer decay
  would reduce both, and was not tried because it [raises the resident size](allocator.md#jemalloc).
- **A log node's main thread** took 0.046 cores against 0.036 in 0.5.0. The commit times and the running digests are 1.3% and 0.7% of the node.
- Needless hedge timers still wake the loop. Cancelling them needs a lookup for each delivery, and was not built.

## Cancelling the timers

The 28% came from those needless timers. A timer now spends its first 10 ms in one queue in the order of arrival, where the primary's bytes cancel it by its number, without a lookup. Only the survivors move to the
queue of their primary. No hedge is later than before.

A fifth of `reference-fleet.toml`, with 60 log nodes and 10 page servers, ran on 8 cores of a shared machine. One build selected the variant by a variable, and two servers of the same fleet had each. This is one run, of 20 s.

| Variant | Thousandths of a core | Its event loop | The loop's wake-ups a second | Kept |
|---|---|---|---|---|
| Before | 168, 164 | 139, 132 | 408, 417 | |
| **Cancellation** | 142, 147 | 114, 116 | 326, 334 | Yes |
| The reverted change above | 146, 148 | 117, 120 | 319, 328 | No |
| Both | 142, 140 | 114, 113 | 319, 313 | No: within the noise |
| Both, and one prefetch for all jobs of a small batch | 145, 151 | 117, 118 | 319, 314 | No |

Cancellation saves 13%, where 22% would undo the rise. I did not measure the full size, nor delivery, which probably loses the millisecond that the extra reads had gained.

**The target of 3.5 cores stays out of reach, because the cost is in wake-ups and packets.** With enough processors, a server of that fleet woke 3,000 times a second and took 0.30 cores. 42% of that was the kernel, and no function of the server had 6%.
