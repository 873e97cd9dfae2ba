# The read stall, and commits when a rack returns

## Problem

In `rack-loss`, delivery stalled for 20 to 55 ms at p99, but reads for 360 to 1,260 ms. Commit p99 rose over four times.
Both were split into half seconds from the writers' histories, beside the CPU use of each role. The fault lasted 8 s.

## Reads waited in the load generator

On a full-size run whose host was short of processors, probes took 130 to 590 ms at p99 before any fault, while delivery
took 16 ms. Reads were tasks on the appender's thread. Its runtime polls 61 tasks between two iterations of the appender,
and a gRPC call takes several polls, so long iterations make reads queue. This is inferred from the runtime's source and
the figures below, and the queue was not measured. Reads now have a thread of their own. They are as many as before, and
their latency still starts with the acknowledgement. A program that shares one thread between a busy `BatchWriter` and a
`PageReader` has the same queue.

| Fleet | Version | Read stall p99, ms | Commit p99 in the fault over calm | Commit maximum, ms |
|---|---|---|---|---|
| A fifth, 8 cores | Shared thread (the first run under `perf`) | 111, 62 | 1.63, 1.55 | 203, 208 |
| | **Own thread** | 45, 45 | 1.05, 1.03 | 354, 358 |
| | Own thread, spread synchronization | 55, 41 | 1.03, 1.05 | 72, 50 |
| Full size, 32 cores | Own thread, spread synchronization | 55 | 3.5 | 573 |

Only the second and third rows were alternated. The full-size run of the second row exceeded its time limit of 115 s
without output, where the other took 100 s. The cause is unknown, so the retained version has no full-size figure.

## The return is slow, and the freeze is not

At full size, commit p99 stayed at 25 to 44 ms while the rack was frozen, and probe p99 at 11 to 21 ms. Commit p99 was
100 to 400 ms for 2 s around the return, and 50 to 120 ms for 3.5 s more. Log nodes went from 11 to 20 cores, and the
machine was saturated. A profile of the peak was flat: socket reads, decoding, progress reports and page faults.

A writer sends two requests for each timeline as soon as a session opens. An experiment spread them over 640 ms where a
quorum was committing, by suspending the replica until its retry timer. It lowered the maximum on a fifth of the fleet,
but not p99, and the full-size peak remained. It was dropped, because a second frozen node would have delayed commits
for up to those 640 ms.

Not tried: discarding what a resumed node finds in the sockets of closed sessions, and pacing its progress reports.
Writers also take 0.5 to 1.5 more cores until a frozen node's session times out, probably because one full window sends
every append through the fair queue.

## The hedge delay is a percentile

A read of a silent owner takes the hedge delay plus a round trip. With three times the mean latency, within 2 to 10 ms, that
exceeds the calm stall of a fleet with idle cores, and hedged reads raised the mean further. The delay is now the 90th percentile,
from 1 ms, and requests to a silent server do not count. That sends a tenth of the reads twice. Always asking both servers was
rejected on paper: it doubles the cost of reads, to save a delay that is already below the calm tail.

Fetches from the store use the same policy instead of a fixed 250 ms. 2,000 cold reads then made 2,132 requests, and took 130 ms
at p99. That run started at the lowest delay, which doubled a new reader's first fetches from a slow store, so it now starts
at the highest. The effect on the read stall was not measured apart from [shard roles](shard-roles.md).
