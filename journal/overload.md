# Overload and fairness

Credit has since replaced the writer's windows: see [admission-credit.md](admission-credit.md).

## Problem

A log node read every client until 32 MiB waited for the disk, and a writer queued up to 96 MiB in its sessions. All of it
was first in, first out. Quiet commits and commit announcements waited behind the heaviest writer, the three replicas
drifted apart, and nothing tied appends to the page server's rate.

Figures are single runs on an 8-vCPU virtual machine whose disk syncs about 1.2 GiB/s, with shortened scenarios (a surge of
5 s for bulk and 7 s for overload). The same build's goodput varied by a quarter between runs, and other changes to the
append path landed between the rows. The rule of three alternating runs was not met.

## Bulk neighbour

| Step | Quiet commit p50 / p99, ms | Bulk, MiB/s | Log node, MiB |
|---|---|---|---|
| Before (`6ce1797`) | 64 / 114 | 416 | 391 |
| Fair reads and batches sized by delay, with framed sessions and pacing | 22 / 37 | 282 | 261 |
| Writer windows; pacing off in the nodes only | 22 / 38 | 244 | 234 |
| No pacing beside bulk data, and at most 0.5 ms per session in a client | 11 / 18 | 293 | 207 |
| The same, twice more; the first with `strace` attached for 0.5 s | 11 / 22; 11 / 18 | 298; 281 | 223; 230 |
| The same, with the store down | 10 / 18 | 377 | 211 |
| The same, bulk alone | | 373 | 259 |

A commit waits for the write in progress and then for its own, so the batch size sets the latency. Three processes that
sync 256 KiB, 1 MiB and 4 MiB at a time get 250, 340 and 400 MiB/s each from this disk, at 1, 3 and 10 ms. That is the
whole trade-off, and the reason for two margins: a node without small appends keeps large batches.

Wrong guess: that the disk explained the median of 22 ms. Half of it was the quiet writer's own pacing, because the bulk
writers had made the machine busy.

## Overload

The factor multiplies 30,000 appends a second. Two cores run three log nodes, the page server and the broker.

| Step | Factor | Goodput | Fair commit p99, ms | Heavy delivery p99, ms | Heavy commit p99 after 2 s, ms | Source changes | Violations |
|---|---|---|---|---|---|---|---|
| Before | 20 | 257,000 | 420 | 12,321 | 2,540 | 351 | 403,302 |
| The node's scheduler alone | 20 | 120,000 | 471 | 8,716 | 7,537 | 23 | 3,780 |
| Writer windows, merging and the consumer's signal | 15 | 305,000 | 160 | 116 | 13 | 1,369 | 0 |
| | 40 | 591,000 | 22 | 122 | 14 | 0 | 0 |
| | 100 | 459,000; 378,000; 411,000 | 24 to 27 | 129 to 163 | 12 to 14 | 957; 913; 0 | 0 |
| Late sources are kept under heavy load | 40 | 331,000 | 30 | 171 | 13 | 0 | 0 |
| | 100 | 368,000 | 25 | 133 | 19 | 0 | 0 |

The 591,000 was never repeated and is unexplained. The writer's three changes were not measured apart.

Scheduling in the node alone fails: the queue only moves to the writer's session, and announcements wait in it. The queue
has to be where it can be reordered. There it also merges, so goodput rises with the load instead of collapsing.

## Full length

The bulk scenario ran once and missed its bounds, which is not diagnosed: quiet commit p50 / p99 was 11 / 60 ms during the
surge and p99 219 ms after it, with bulk at 318 MiB/s and log nodes at 261 MiB.

The overload scenario, with factor 70 for 15 s:

| Build | Runs that pass | Late commits | Heavy commit p99 in the surge, s | Heavy commit p99 after it, ms | Source changes |
|---|---|---|---|---|---|
| Equal shares | 0 of 2 | 27; 31 | 9.0 in the first | 1,753; 3,080 | 1,415; 324 |
| **A large backlog gets a larger share** | 3 of 4 | 0 | 2.1 to 2.9 | 21; 537; 29; 19 | 0 |
| The same, logging the compactor's times | 1 of 2 | 0 | 2.3; 1.8 | 154; 14 | 0 |
| Rejected: no prefetch in the log store's reads | 0 of 3 | 0 | 2.0 in the first two | 1,688; 881; 1,384 | 134; 1; 839 |
| Rejected: one concurrent disk read instead of four | 0 of 3 | 0 | 2.1 in the first | 453; 324; 231 | 0 |

**Late commits.** A hot timeline buffers up to 8 MiB before the backlog limit starts, and then drained at an equal share
among 500 timelines. Its weight in the queue is now at most 64 MiB divided by its backlog's peak. The current size would
not do, because the backlog would then decay exponentially. The cost is that its tenant gets up to about twice its share
until the backlog is gone.

**The pause after the surge is not fixed.** Uploads that fall behind read from the disk, at about 500 MiB/s, and both cores
stay busy for several seconds. A merge step then takes 1 to 3 s and a checkpoint up to 1.5 s, on the same thread. The log
store blocks writes at twice the backlog that triggers a checkpoint: the logged waits were up to 0.9 s, 2 to 4 s after
the surge. Probably the append buffer fills because appends no longer merge. In the runs whose events were read, all source
changes came 4 to 9 s after the surge, when nodes reported `disk_stalled`. The next thing to try is a merge step that
yields to a due checkpoint.

Wrong guess: that `discard` stalled the disk. The device discarded almost nothing during the pauses. On tmpfs, one run had
no pause, but missed the bounds on goodput (220,000/s) and the fair tenant's commit p99 (221 ms).

A fifth of `triple-load.toml` had no violation and no source change, once before and once after the change.

Shortened runs with equal shares: factor 27 gave 340,000/s with no violation. With both tenants on the same sessions, factor
40 gave 348,000/s, and the fair tenant's commit p50 / p99 was 39 / 252 ms.

## Choices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How to push back | Not reading, and a window in the writer | Refusals: each replica decides alone, two commit, and the third must fetch. They remain for limits of one timeline or tenant. |
| The window's scope | One per session | One per timeline: its minimum times 20,000 timelines is no limit. |
| Accounting for the window | A marker every 64 KiB, checked against the timeline's state, with a timeout | Exact counts: a missed refusal or election would leak the window for good. |
| Who detects a slow consumer | The consumer, for all nodes | Each node, from credit: credit returns in 2 MiB units, and only the node with the most streams would slow down and fall behind. |
| The slowest replica | Wait for a third of the time | Always wait: one slow disk would set the rate. |

## What failed

- The review deadline of waiting timelines advanced only with a send. A batching writer defers sends, and the overdue timer
  then cancelled the wait before the next one: a livelock, which no simulation or unit test had shown.
- One replica always trails by about a window. The consumer took that for a slow source and moved a third of its streams.
  It now keeps late sources above 64 MiB/s of cost. A large fleet whose log nodes saturate below that rate per page server
  can still move standbys.
- In 2 of 10 runs of the small bulk scenario, the bulk writer stopped for 1.4 to 1.7 s after the holder of its upload lease
  was killed, and in none of 7 before these changes. The dead holder's backlog limit is the suspect, but that is not shown.

## A burst of 20,000 clients

Four processes of `walbroker bench sessions --count 5000` open TLS sessions with one log node, and retry for 10 s. They share
the machine with it. The node's limit is 16,384 sessions.

| Step | Served | Last one after | Attempts timed out |
|---|---|---|---|
| All handshakes at once, on one thread | 4,137 | 10 s | 14,895 |
| In order, refused after 1 s | 7,854 | 11 s | 0 |
| Four handshake threads; the clients now use all cores too | 16,384 | 6 s | 7,315 |
| P-256 keys instead of the library's default of P-384 | 16,384 | 3.7 s | 0 |

The first attempts measured only the clients: `connect` slows down once half of the ephemeral ports are in use, so the runs
widen `ip_local_port_range`. Bursts of gRPC clients use the same queue on one thread, and were not measured.
