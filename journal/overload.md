# Overload and fairness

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

One run each, after all changes. Both miss their bounds, and neither miss has been diagnosed.

| Run | During the surge | Afterwards |
|---|---|---|
| Bulk, 10 s surge | Quiet commit p50 / p99 11 / 60 ms, bulk 318 MiB/s, 261 MiB | Quiet commit p99 219 ms |
| Overload, factor 70, 15 s surge | Goodput 340,000/s, fair commit p99 47 ms, delivery p99 165 ms, heavy commit p99 10.2 s | Commit p99 1.4 s. In the whole run, 370 sources were replaced as silent and 879 as slow |

Both classes stall alike afterwards, which suggests the shared disk: it is mounted with `discard`, and holds the store's
buffered writes. The overload run had 30 violations besides its three bounds. Their kind was not kept. Late commits are
likely: a hot timeline buffers up to 8 MiB before the backlog limit starts, and then drains at an equal share.

Shortened runs of the same build: factor 27 gave 340,000/s with no violation. With both tenants on the same sessions, factor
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
