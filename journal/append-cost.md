# The log node's processor time for each append

## Problem

An append cost a log node 11 µs, against 0.7 µs for each further one in the roofline. The targets: 1.6 cores for the three nodes of the region's slice, and
500,000 appends a second over 130,000 active timelines with a commit p99 of 30 ms. **Both were missed** by the changes here, which [later ones](log-node-capacity.md) continue.

## Where the time goes

One node's cores in the slice with 10,000 idle timelines. The first two columns are single runs on tmpfs beside builds, where the loop's pacer makes batches larger.
The last is three runs on an idle machine's disk, sampled for 4 s.

| Thread | Before, busy machine | With the store's changes, busy machine | With all changes, idle machine |
|---|---|---|---|
| Event loop | 0.50 | 0.30 | 0.59 to 0.66 |
| Log writer | 0.06 | 0.07 | Up to 0.05 |
| Log checkpoints | 0.20 | 0.09 | 0.13 to 0.15 |
| Merges | 0.17 | 0.01, before the first large merge | 0.09 to 0.12 |
| Reads and uploads | 0.08 | 0.06 | 0.06 to 0.08 |
| Broker and store clients | 0.15 | 0.10 | Not separated |

The first run was overloaded, and the second build includes other changes, so only the store's rows compare. The state machine alone, in
`cargo bench -p walbroker-log-node-core --bench appends`, takes 0.8 µs an append with 33,000 timelines and 1.0 µs with 130,000. That is little of the loop's 6 µs. With large
batches the loop needs 3 µs, in a flat profile: about a sixth is `handle_requests`, mostly waiting for the 792 bytes of `Replica`, a sixth copies and `malloc`, and a seventh the kernel.
The other 3 µs on an idle machine are presumably its many small iterations, each with a synchronous write and a send for each session. Fewer iterations would
cost commit latency, so none were removed.

## Changes

The benchmark ran with `--timelines 130000 --rate 300000`, with the variants side by side on a machine at a load average near 100. Cells are nanoseconds for
each append, in the fastest and the median of five or seven runs. Differences under a fifth are noise.

| Change | Phase | Before | After | Kept |
|---|---|---|---|---|
| Prefetching the table's pointer before the replica | Requests | 893, 1,352 | 699, 975 | Yes |
| Checking for hibernation once a second instead of four times, and batching the saves of commits | Ticks | 215, 293 | 85, 103 | Yes |
| Prefetching into the second-level cache | Requests | 609, 835 | 862, 914 | No |
| Huge pages, with `glibc.malloc.hugetlb=1` | All | 806, 1,109 | 661, 724 | No |

Huge pages gain here, unlike [with 6,667 replicas](replica-table.md). But that tunable does not reach a thread's arena, and a dense table of replicas would keep its
peak size after they hibernate. It is the next thing to try.

A merge also verified a block once for each of its extents, which was 2% of a node's profile with 133,000 quiet timelines. It now does so once. That was not timed again.

## Results

Three alternating runs on an idle machine with 32 vCPUs, of `072f9699` and `b79318e4`. They differ in much other work too, such as hibernation and the streams' sources.

| `active-node.toml` on tmpfs | Before | After |
|---|---|---|
| Thousand appends/s committed, of 500 | 334, 411, 375 | 486, 488, 499 |
| Quiet timelines' commit p99 at 164,000 a second, ms | 35, 25, 44 | 23, 21, 15 |
| The same in the surge | 397, 266, 453 | 58, 73, 53 |
| Busy timelines' commit p99 in the surge, ms | 9,568, 6,357, 9,568 | 2,114, 2,916, 408 |
| Source changes | 0, 118,705, 55,938 | 870, 438, 0 |
| Cores of the three nodes, over the run | 6.6, 6.3, 6.3 | 5.4, 5.4, 5.2 |

| One timeline at 250 MiB/s on tmpfs | Before | After |
|---|---|---|
| Its commit p99, ms | 12, 9, 8 | 6, 6, 6 |
| Its neighbours' commit p99, ms | 17, 7, 16 | 6, 7, 15 |
| Cores of the three nodes | 1.88, 2.00, 2.04 | 1.74, 1.73, 1.62 |

Both builds carry that timeline when the disk is not shared. The slice with 10,000 idle timelines, for 80 s without a fault, used 3.2 to 3.4 cores. Its commit p50 / p99 was
2.4 / 8.0, 7.1 / 33 and 2.5 / 9.2 ms. During the second round of runs, the host kept the virtual processors waiting for 103 s in all, against 13 and 2 s.

These runs allowed 10 s for convergence, which is less than the page servers' checkpoint interval. All of them therefore reported `not_converged`, and checked no final trimming.

## Not built

Sockets, TLS and codecs on a second thread would take about a third off the loop, which the surge probably needs. Each batch would then wake two more threads, so
the loop would have to keep that work while it has time, as it does with small writes.
