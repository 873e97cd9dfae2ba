# What a log node of the shared fleet spends

## Problem

On one machine, the reference fleet's log nodes use 14 to 16 cores, or about 16 µs for each replica's append. A saturated node needs
1 to 2 µs. The target of 12 cores is **missed**.

Each append also brings a commit announcement, an acknowledgement, 1.3 stream messages and up to 2.7 reports. An iteration every 8 ms
has about 80 appends, and sends to about 50 sessions. Other processes run in between, so it starts with cold caches.

One profile of 4 s at full size, with checkpoints in progress. The virtual machine has no hardware counters, so cache misses are inferred
from the symbols.

| Part | Share of a node |
|---|---|
| `send`, including the receiver's loopback processing | 11% |
| Loading replicas, for requests, syncs and reports | 11% |
| The synced write, on either thread. On ext4 without a journal, it sleeps for the data, the inode and the flush. | 7% |
| The loop's allocator | 4% |
| `recv` and `epoll_wait` | 4% |
| The rest of the loop, with no symbol above 1.4% | 34% |
| The main thread: the broker session, uploads, cross-checks and probes, in 125 wake-ups a second | 14% |
| Checkpoints, which average 5% over a run | 11% |

## Variants within one fleet

Runs differ by more than the changes do, so a wrapper in `fleet.node_binary` chose each node's variant by its id. This is one full-size run
of 22 s on a starved machine. Cells cover the 5 to 11 nodes per variant whose loop stayed on one thread.

| Variant | Event loop, thousandths of a core |
|---|---|
| `667e86f` | 108 to 120 |
| Small batches sent without an allocation | 111 to 118 |
| Link-time optimization | 112 to 121 |
| glibc on huge pages, with one arena | 108 to 114 |
| jemalloc on huge pages, for 80 MiB more | 107 to 111 |
| mimalloc | 108 to 115 |
| `batch_interval` of 12 ms | 106 to 108, and it saved the disk thread's 9 |

The guess was that the allocator's share could be removed. A different allocator gained at most 3%, probably because the cache
miss moves to the first use of the memory. Averages by thread name first showed gains of up to 40%. They were wrong: a thread that the
watchdog replaced took its time with it.

## What was kept

- Small batches share one encoding buffer, and their vectors are reused.
- Health probes keep their connections for 10 s. A node had opened or accepted about eight a second.
- The store prefetches a frame's records, which matters only in [large batches](log-store-cost.md#a-disk-of-1000-mibs).

Cells are thousandths of a core per node, before → after.

| Run | Event loop | Main thread | Process |
|---|---|---|---|
| Full size, half of the nodes each, 25 s | 137 → 133 | 29.7 → 27.6 | 190 → 184 |
| 18 log nodes, 20 page servers, tmpfs, 8 ms, first pair | 176 → 163 | 32.7 → 30.3 | 214 → 200 |
| The same, third pair | 155 → 142 | 28.9 → 28.6 | 190 → 175 |

The second pair is void, because another full-size run starved it. So the gain is 3% at full size, where nodes of both kinds accept the
old probes, and 7% to 8% in the small fleet. The main thread's part is the probes. The loop's is the other two changes, which were not
separated: the first alone was within the noise above, and gained 2% in another run. The full-size run used 16.5 cores, with commit and
delivery p99 of 57 and 12 ms.

## Not kept

| Option | Outcome |
|---|---|
| `TCP_QUICKACK` off before each read of a page server | No gain: 94.1 against 93.3, side by side. |
| Holding a standby's and a follower's copies for one more interval | Not built. On paper it removes a third of the sends, or 5% of a node, and adds 8 ms to the failover stall. |
| Updating `flush_lsn` lazily, to skip the replica's load after a sync | Not built. That load is 2.6%, and every reader of the position would need the node's state. |
| Flushing the device through another file, to skip the inode's write | Rejected. No file system promises that this makes the data durable. |

No part is large enough to yield the missing 15% to 25%. That needs fewer messages or reports, or a longer interval.

## Scheduling policy and huge pages

18 log nodes and 25 page servers ran at the reference load per node on 8 vCPUs, with a third of the nodes on each variant. Cells are thousandths of a
core per process in one run, with the standard error. Neither variant was kept.

| Variant | Log node | Page server |
|---|---|---|
| Default | 187 ± 2 | 93 ± 1 |
| `SCHED_BATCH`, whose wake-ups preempt nobody | 187 ± 4 | 93 ± 1 |
| glibc on huge pages, with one arena | 182 ± 7, with 23 MiB on huge pages | 88 ± 1 |

In that fleet, `send` was 25% of a log node and the synced write 12%. Both are paid per iteration and not per append. The host matters more than any
variant: on a faster one, the whole fleet's log nodes used 11.0 cores, without an optimization of this path.
