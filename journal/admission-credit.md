# One admission controller, and credit

## Problem

In 0.3.0, the node and the writer each estimated the same bottleneck from delays, with a window per batch, per session and
per refusing replica. Both took a slower sync for a queue, and shrank. A limited writer resent its buffer to learn whether the
limit had ended. Nothing bounded the memory of a tenant's reads.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who measures the bottleneck | The node, which knows when it leaves a session unread | The writer, from round trips: it cannot tell a slow sync from a queue. |
| Accounting | Cumulative cost per session. Refused appends count, and a new session resets both ends. | Markers with a timeout. |
| A slow consumer | A second credit, for its timelines only | Lowering the session's credit and not reading it. In the unit test, another consumer's timeline on that session got 64 MiB in 3 s, and now gets over 200. |
| Limits of one timeline | One refusal, then reservations | Slow start, which still sends bytes to be refused. |
| Batch size | A rate: the next batch grows while a write lasts. Every ninth full batch is small, and measures the sync. | A window that shrinks with the delay. |

## Each change's gain

Single runs on a shared 32-vCPU machine. The figures for 0.3.0 are from earlier runs, except in the last row.

| Change | Workload | 0.3.0 | Now |
|---|---|---|---|
| Reads within the memory budget | 3,000 pipelined reads of 1 MiB, unread | 3 GB | 66 MiB; another tenant waits 20 ms, or 453 at a load average of 220 |
| That, and session buffers within it | 300 sessions that leave 8 MiB unread | over 512 MiB | 119 MiB |
| Reservations | A tenant limited to 512 KiB/s | 192 MB sent to commit 5 MB | 16.4 MB for 5.5 MB: once per replica |
| Batch size by rate, with credit | Syncs 100 ms longer for 3 s, at 20 MiB/s | 22% rejected | None rejected in two runs, p99 303 and 322 ms. Two other runs, at load averages of 160 and 220, rejected 3.5% and 15%. |
| A read's timeout starts after the earlier reads | 300 readers of 20 MiB on six busy cores | 150 time out | 0, 177 and 247 in three runs; 294 without it. Nodes stay below 296 MiB. |

## Size

Lines are those of whole files after default `rustfmt`, without test modules. *Code* omits blank and comment lines, and constants are `const` items.

| Part | Files | 0.3.0: lines, code, constants | At `d55b094` |
|---|---|---|---|
| Admission and the writer's flow | `log_node/{ingress, admission, replica/limits}`, `congestion`, `flow` without `memory`, `protocol/credit`, `writer/{flow, capacity}`, `writer/timeline/{window, resend, merging, held, refusals, reservations}` | 1,373, 1,059, 44 | 1,742, 1,360, 34 |
| Pacing | `pacer`, `cpu_usage`, `writer/batch_interval` | 245, 172, 12 | 216, 150, 10 |
| Uploads | `upload_queue`, `uploader/limit` | 325, 247, 10 | 376, 287, 10 |
| Memory and reads | `flow/memory`, `read_queue`, `session_memory` | None | 482, 367, 7 |
| Failure detection | `peer_table`, `failure_detector`, `consumer/nodes`, `absence`, `ownership/{mod, damping}` | 816, 608, 16 | 909, 653, 20 |

The first part had 11 mechanisms: link window, send window, trailing pause, writer's fair queue, backlog limit, delay window, ingress, fair share,
delivery limit, load meter and tenant buckets. It has 8: controller, fair queue, batch limit, credit, wait cycle, reservations, consumer rate and tenant buckets.

The goal of fewer lines was missed, and later fixes brought the first part to 1,789. Moving the consumer and shard ownership to `PeerTable` removed two
detectors, but brought the last part to 941. Three deletions were rejected on paper:

| Deletion | Estimated lines | Cost |
|---|---|---|
| Reservations | 280 | A limited writer sends bytes to be refused again. |
| The consumers' credit, replaced by reservations | 135 | Each episode discards the bytes in flight, and ends with whole buffers sent past the credit. |
| The consumers' scheduler, replaced by a grant per tick | 30 | Quiet timelines in a heavy session wait up to 50 ms. |

## Shares of a tenant's limit

Each refusal used to raise a timeline's priority, so the shares depended on the timing of retries. Refused timelines now wait in a `FairQueue`, grouped by
session. Cells are the first session's bytes over those of a second with one timeline of 4 KiB records, in a deterministic test of 30 s at 1 MiB/s.

| First session | Priorities | `FairQueue` |
|---|---|---|
| Records of 1 MiB | 0.38 | 1.07 |
| Records of 4 KiB | 2.65 | 1.01 |
| Four timelines | 12.6 | 1.09 |

## Overload scenarios

Single runs of release builds on a dedicated 32-vCPU virtual machine, at `f3e8747` and `3013bad`. During the second, its host
withheld about 2.5 cores. The rule of three alternating runs was not met.

| Scenario | Met | Missed |
|---|---|---|
| `overload` | 374,000 appends/s; the fair tenant's commit p99 58 ms; no source change; 168 MiB | Commit p99 after the surge: 48 ms (fair) and 122 ms (heavy), against 30 |
| `bulk-neighbour` | 319 and 263 MiB/s; 249 and 244 MiB | Quiet commit p99 64 and 25 ms, against 20. A bare 4 KiB sync beside the second run took 2.5 ms, and up to 16. |
| The reference fleet at three times its load for 16 s | No source change (0.3.0: 427,000); delivery p99 0.15 to 0.35 s; uploads within 14 s; 277 and 250 MiB | Quiet commit p99 5.2 and 6.0 s; 1.6% rejected; 53 and 30 lease changes |
| The same with a rack frozen at the peak | No broken promise; delivery p99 0.2 s; 283 MiB | Quiet commit p99 3.6 s; 4,139 appends rejected |
| One writer for the reference fleet | | About 220,000 appends/s, against 400,000 |

In the last three rows, the bottleneck is the writer's thread, which also generates the records. At three times the load the
machine has 170 runnable threads, and a writer averages 0.35 cores. The generator then runs 2 to 4 s late and offers all due
records at once. That exhausts the credit, so appends take the queue, which adds about a third to their cost. The fair queue cannot
help, because the delay arises before it. The next things to try are a bound on what the caller appends between two polls, and a
queue entry without allocations.

Four minutes of quiet, busy and bulk writers on six log nodes ran only on the shared machine, at load averages up to 350. No
quiet append was rejected, but 2,621 commits took over 10 s, and a node reached 338 MiB. Three nodes at the reference load, with TLS
and a minute without power, stayed below 165 MiB for 400 s.

## Slow disks

Three log nodes on their own machines had disks capped at 150 operations and 10 MiB a second. One tenant offered 160 MiB/s for 25 s, beside another with 1,000 small
appends a second. The nodes reported `disk_stalled` for the whole overload: the rate started at 256 MiB/s, fell by only a quarter per full batch, and let the next
batch grow while a write lasted. So each write had 16 MiB. Single runs, in which the light tenant's commit p50 is 52 ms before the overload:

| Batch limit | Light commit p50 / p99, ms | Light delivery p99, ms | Source changes | Heavy MiB/s |
|---|---|---|---|---|
| Before | 3,047 / 4,522 | 7,832 | 110 | 8.3 |
| The rate excludes the sync, a long write has more weight, and a batch at most doubles | 262 / 1,655 | 34 | 1 | 8.1 |
| Also half a sync of transfer instead of one, and the cap below | 200 / 840 | 9 | 1 | 8.2 |

After the first 4 s, that p99 is 461 ms. The heavy tenant's own commits take 19 s at p99, which the checker reports as late: its writers hold 32 MiB each, and
as much again is in their sockets.

Nodes that share a disk take each other's batches for a longer sync, and so drove one another to writes of seconds. No batch is now sized beyond a third of
`disk_stall_timeout`. The price is that a disk whose syncs alone take that long gets only the smallest batches.

### Shorter batches

Three alternating runs on 8-core machines, before and after all of these changes:

| Scenario | Figure | Before | After |
|---|---|---|---|
| `bulk-neighbour` | Quiet commit p99, ms (bound 20) | 54, 64, 47 | 33, 35, 38 |
| | Bulk MiB/s (bound 260) | 216, 244, 220 | 241, 221, 217 |
| `overload` | Fair commit p99 in the surge, ms (bound 60) | 55, 47, 45 | 36, 35, 37 |
| | Heavy commit p99 after it, ms (bound 30) | 195, 13, 15 | 96, 13, 18 |

`bulk-neighbour` still misses its bounds there: three nodes, the writers and the store share one disk and eight cores. `overload` passed two of three runs with either
version. After the surge, the backlog takes up to 2.2 s to commit, and the nodes then merge its gigabytes on their two cores.

| Tried | Result |
|---|---|
| A quarter of a sync of transfer | Quiet p99 22, 23 and 32 ms on three machines, but a saturated disk with slow syncs can then use only a fifth of its bandwidth. It also showed that a limit at its minimum never measured a rate again, which is fixed. In the unit test of tenant limits, one of two timelines got under a sixth of the rate, so that share depends on timing. |
| An mmap threshold of 32 MiB, so that uploads cause no page faults | 2 to 31% more bulk throughput, no lower latency, and up to 305 MiB |
| A writer backlog of 16 MiB | Heavy p99 in the surge halves. After the surge: 21, 37 and 105 ms, within the noise. |
| That, and the merge thread at nice 10 | 27, 38 and 43 ms |
| Slow consumers get 85% of their rate instead of 60% | 18, 74 and 131 ms |

## A long mixed load

`scenarios/mixed-load.toml` runs six log nodes for five minutes on one 8-core machine, with 940,000 checked log reads. No quiet or busy append was rejected,
and no source changed. During the bulk surge, the store service exceeds its memory and starts to write objects to files:

| Those files | Quiet commit p99 before, in and after the surge, ms | Later pauses of all commits | Largest node, MiB |
|---|---|---|---|
| On the nodes' disk, before the shorter batches | 9, 369, 34 | Four of 110 to 230 ms | 271 |
| On the nodes' disk | 7, 213, 27 | Four of 100 to 210 ms | 264 |
| The same, at a later commit | 5, 313, 29 | Not examined | 309 |
| On tmpfs | 7, 46, 12 | None above 60 ms | 260 |

Only the last run meets the scenario's 60 ms. So the pauses probably come from the kernel's write-back of those files, which a real store does not cause.
A first attempt with tmpfs was void: the mount hid the service's directory, and every later PUT failed.

## What failed

- **A saturated caller starved its writer.** `wait_for_input` yielded before it read, and the caller's timer was always ready, so
  each wait was cancelled. That is fixed. It was also the guess for the generator's lag, and made no measurable difference to it.
- **Forgetting the disk's rate while batches are not full** let one misjudged batch raise the next limit, which then looked not
  full either. The rate now falls only after two full batches in a row.
- **Reservations that could end anywhere** split records before the end of a segment, which then never completed. Only a low rate
  limit splits an append now.
- **A reservation behind a gap** was judged as new bytes. When all three replicas had the same gap, none let the writer fill it.
- **Fair reads made timeouts worse:** 294 of the 300 readers failed, because each one's eighth read waited for eight rounds.
- **Simulation seed 19514** missed its 30 s for convergence by about a second, with 4 KiB disks and a store that takes 4 s. Each
  segment needs an offload, and after each the writer slept for up to 640 ms. It now retries once a refusing replica advances.
  The offloads remain, so such a seed can still be late.
- **Slowing admission from the first compaction debt** conflicts with the log store, which yields the disk until it has some.
  The limit now starts at half. Its own gain was not measured.
