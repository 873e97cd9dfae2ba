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

The files are those of the node's admission, the writer's flow and buffer, and the consumer's signal, with the shared queue and
bucket, and without tests. Read admission is new, and not counted.

| | 0.3.0 | Now |
|---|---|---|
| Mechanisms | 11: link window, send window, trailing pause, writer's fair queue, backlog limit, delay window, ingress, fair share, delivery limit, load meter, tenant buckets | 8: controller, fair queue, batch limit, credit, wait cycle, reservations, consumer rate, tenant buckets |
| Constants | 43 | 31 |
| Lines | 1,264 | 1,555 |

The goal of fewer lines was missed. Reservations, which did not exist, take about 280.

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
