# Three times the reference load on one machine

## Problem

`scenarios/triple-load.toml` collapsed after about 30 s: appends were rejected, and commits, uploads and at times deliveries missed their limits. The
first guesses were the fleet's processor time and the disk's bandwidth. Both are nearly used up, but four feedback loops made the collapse.

All runs are single ones on 32 vCPUs. The host's speed varied by about a third between them, so only large differences count.

## The loops

| Loop | Evidence | Change |
|---|---|---|
| The recording store kept its objects in files on the nodes' disk. When the kernel began to write them back, it stalled for 10 s. | Its median request took 40 ms until second 30, and then 1 to 2 s. | Objects stay in memory, up to an eighth of the machine. |
| Each timeout replaced all of a node's store connections. 140 nodes on one address then exhausted the ephemeral ports. | `connect` took 20% of the log nodes' processor time, and 2,394 uploads were late. | A timeout keeps the pool if a later request has succeeded. |
| The generator offered all overdue records before it polled its writer. A writer that was behind fell silent for seconds. | Generator lag p99 3.3 to 3.9 s. | It polls after 512 records. |
| After 80 ms of that silence, each replica asked both peers about each append in flight. | About 8% of the log nodes' processor time. | 250 probes a second and node, with a burst of 1,000. |

These four were measured only together.

| Build | Duration | Rejected | Commit p50 / p99 | Upload lag p99 | Violations |
|---|---|---|---|---|---|
| `667e86f`, beside compilers | 30 s | 11% | 3.7 / 8.3 s | 1.0 s | Late commits |
| `667e86f` | 65 s | 3% | 1.2 / 9.6 s | 40 s | Late commits and uploads |
| `c105202` | 45 s | 0 | 34 / 328 ms | 0.4 s | None |

## A writer that is short of processor time

The scheduler gives each runnable thread the same share. A writer needs 0.3 cores for its 90,000 appends a second, three times as much as any
node's loop, and so saturates first. In a slow period of the host it got 0.21 cores. It then committed half of the load in order of arrival, and
its lag grew to 40 s. Nothing merged, because a timeline's records were hundreds of milliseconds apart in that order.

| Option | Result |
|---|---|
| Let `Pacer` stretch its interval to three times the limit under heavy contention | At the reference load, a log node's loop fell from 0.13 to 0.10 cores, and delivery p99 doubled to 21 ms. At triple load the lag grew as fast as before. Not kept. |
| Pass the allocations of empty buffers to the next timeline | 0.77 and 0.74 cores against 0.73 and 0.70, side by side. Data from 20 ms ago has left the cache too. Not kept. |
| Keep a timeline's only chunk inline, prefetch request buffers, and read no clock for an append | 0.59 against 0.67 cores for 145,000 appends a second, side by side, once. Kept. |
| Huge pages for all processes | 14% less for the writer and the log nodes, once. A library cannot choose them for its program. |
| Merge all appends of a timeline within a batch | Rejected on paper. Credit would be charged only at the flush, so one batch could exceed it by any amount. |
| **Merge consecutive appends, and let the generator offer each timeline's overdue records together** | In a similarly slow period, the lag settled: commit p50 270 ms and p99 1.3 s, with nothing rejected before the fault. Kept. |

The last makes a writer's cost per record fall as its lag grows, as group commit does for a node. No record is offered before it is due, and latency
still counts from that time. Poisson intervals now come from a hash of the timeline and the time, so that the order of the calls cannot change them.

A writer's profile is flat, and dominated by cache and TLB misses: about 3 µs a record, of which the generator takes about a third.

## A rack's return at that load

In `triple-load-rack-loss`, the returning nodes' catch-up saturated the shared disk. Every node took the longer syncs for a slower disk, and enlarged
its batches. The fleet went from 4,200 to 100 syncs a second, each of 1.5 s or more. That exceeds `disk_stall_timeout`, so nodes fell silent, page
servers changed 324,000 sources, and delivery stalled for 36 s. A quarter of the fleet on eight cores, with the whole disk, had no violation.

A batch may now grow only to a write of a third of that timeout. The longest delivery stall was then 334 ms.

## The store service was starved

The collapse returned on a slow host, with the store service 1 to 3 s late at p99, and uploads up to 110 s late. One run also exceeded the harness's
limit of 20,000 descriptors. A wrong guess blamed the second verifier of each object. The service used only 0.22 cores meanwhile, so its threads were
waiting, probably for locks whose holders had no processor.

| Store service | Store lag p99 in `triple-load-rack-loss`, logs on tmpfs | Violations |
|---|---|---|
| 16 runtimes that share a listener (`7ceb59a`) | Not run. It was 222 ms without the fault. | |
| 64 runtimes that get connections in turn | 2,900 ms | 55,562 rejected appends, 276 late uploads, 5 late commits |
| **One runtime, with nodes and writers at niceness 10** | 4 ms | None |

A real store has its own machines, so the priority is part of the model. Writers keep the nodes' priority.

## The disk is the limit

The 90 nodes write 1,250 MB/s for 440 MB/s of replicated records. Eight `dd` processes with `O_DIRECT` and `O_DSYNC` got 1,600 MB/s from this disk for
15 GB, then 440 to 640 MB/s for 21 s, and then 1,100 to 1,400. A run shows the same drop at its 20th second.

| Logs, at `d55b094` | Rejected | Commit p50 / p99 | Delivery p99 | Source changes | Late deliveries or uploads |
|---|---|---|---|---|---|
| On the disk | 10% | 219 / 12,452 ms | 705 ms | 279,118 | None |
| On tmpfs | 0 | 15 / 35 ms | 11 ms | 0 | None |

Three quarters of those source changes left a node that had fallen silent because one write exceeded `disk_stall_timeout`, although all disks were
equally slow. An experiment let such a node keep answering its consumers, which already compare their two sources. With all 12 disks of a small fleet stalled
for 4 s, source changes fell from 4,228 to 0. When only one rack's disks hang (`source-disk-hang`), its streams still move, and the stall is 15 / 36 ms.

That change (`9ec7496`) was **reverted**. On the disk, source changes fell to 40,211, but delivery p99 rose to 3,916 ms and one upload was late, in one run
whose build differs by other commits too. A review found a matching cause: a lagging stream waits `stall_timeout` for a primary that still sends
heartbeats while its read hangs. The stalled node also never released the reservations of its consumers' reads. A second attempt must fix both.
