# Catch-up within measured slack

## Problem

In `zone-return` on one disk that the calm load nearly fills, a zone's return made 1.8 million appends fail, although two replicas sufficed for every commit. In the region,
most returned log nodes still lagged on 25,000 to 36,000 replicas after 70 s, and a third of them took 1 to 6 MB/s of their 50. So catch-up both took too much, and did not finish.

Reading the code beside the region's metrics gave five causes. Only the first two were reproduced on one machine.

| Cause | Effect |
|---|---|
| Every limit was a window of the receiver | No donor could say that it was busy. Fetches of unverified replicas and lags above 64 KiB counted as urgent. |
| After a restart, every replica preferred the first peer whose session opened | One donor read 80 MB/s and the other 16. |
| All donors shared one window | The slowest of 60 donors fills it. |
| A replica's next fetch went to the end of the queue | It then finds a new gap, so no replica finishes. |
| Waiting replicas filled the 32 MiB for appends behind a gap | A busy replica cannot close its gap without them. |

## The rule

`core::flow::SlackLimiter` multiplies a rate every 50 ms by a power of the tolerated delay over the measured one. It tolerates 1.5 times the delay without the work, plus 2 ms.
A log node feeds it the duration of the writes that carry clients' appends, which includes the lateness of its event loop, so it covers the disk and the processors.

A donor answers every fetch at once, and adds the pause until it has slack again. The receiver keeps a queue and a window for each donor, and obeys the longer of that pause and its own.

| Option | Verdict |
|---|---|
| The donor queues the fetches that can wait | Rejected on paper. They would time out and be read twice, and one that becomes urgent would stay in that queue. |
| The donor advertises a rate | Rejected on paper. It must know how many receivers share it. The debt of one token bucket divides it by itself. |
| Arithmetic means, and factors from 0.25 to 1.15 | On a host with pauses it stayed at its floor, even on tmpfs: 23 s to catch up, against 4 s. One bad period in eleven cancels all growth. |
| **Geometric means, and factors from 0.5 to 1.5** | Noise raises the baseline and the measurement alike. |
| Defer the first fetch of an unverified replica too | 60,000 idle replicas stayed unverified for 36 s, behind the active ones. |
| **Ask for the states first, without a pause** | They were verified after 5 s. It costs a third fetch for each replica that lags. |
| Floors of a quarter of the clients' rate for a donor, and a half for a receiver | On starved processors, half of the replicas still lagged after 36 s, where the old code needed 27 s for all. |
| **Floors of a half, and twice** | See below. |

I had expected a low floor to mean a proportionally longer catch-up. But a replica's lag grows while it waits: with a service rate `s` and a client rate `r`, an absence of `T` ends
at `T * e^(r/s)`, unless the donors trim.

