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

## The order, and the donor's queue

A third of the region ran the form with the lower floors, and still did not finish: one returned node went from 30,000 to 29,000 lagging replicas in 55 s. These changes follow from its
metrics and from the code. None was measured by itself, and the region has not shown their gain.

| Change | Reason |
|---|---|
| A replica that a commit waits for stays in its donors' queues, at an earlier rank | It had ignored the pause and joined the urgent fetches. Beside saturated peers that is most replicas, and their one window can be 2 MiB. |
| Busy replicas go before quiet ones | A tenth of the timelines has three quarters of the load, which leaves the peers only once the third replica is current. |
| A fetch takes 1 MiB whatever the window, and continues only while the lag falls | With 128 KiB for each round trip, a hot timeline outran its fetches, and kept its donor's window. |
| A donor divides its reads equally between streams and fetches | Streams had always gone first. Returning page servers' backlog can take every iteration's 1 MiB. |
| The pause counts from one round trip earlier | Every window is larger than the burst of 10 ms, so it ended in a pause and never grew. Only a test of the state machine shows this one. |

## Results

Eight other jobs shared the machine, whose load average was 100 to 280, so each pair ran at the same time. Each row is one run. The small form has three log nodes with 40% of the slice's load,
and a zone loses power for 20 s. The nodes share a block device of 200 MB/s that serves in order of arrival, of which the calm load takes about 170.

| Small form | Commit p99: calm; in the fault, ms | Stall p99, ms | Catch-up, s | The generator's lag at p99, ms |
|---|---|---|---|---|
| Before | 122; 272 | 51 | 26 | 13 |
| Beside it, the first rule alone | 83; 89 | 141 | 44 | 12 |
| Before | 61; 168 | 24 | 24 | 6 |
| Beside it, the kept rule and floors, with the log store's cached runs | 46; 38 | 18 | 15 | 5 |
| With the changes of order, and no run beside it | 60; 520 | 65 | 16 | 420 |

Two further pairs, at 230 MB/s, had a generator that was 0.1 to 1.1 s late. Commit p99 in the fault was 1,065 ms before and 987 after, and 2,736 before and 4,751 after, the last with 14,507 failed appends.

A second form has six log nodes on tmpfs, a zone that is cut off for 25 s, 25 ms of delay at the returning nodes and 250 ms at one donor. The generator was 0.3 to 1.9 s late in all of its runs.

| Second form | Time until under 1% of the replicas lag, s | Failed appends |
|---|---|---|
| Before, two runs | 27 and 22 | 1,388, from before the return; 0 |
| The kept rule and floors | Over 37 | 49,014 |
| With the changes of order, without the last one | 37 | 9,580, from before the return |

So where donors are distant and neither the disk nor their processors are scarce, catch-up had become slower. That run led to the last change above, and was not repeated. With a cut of 15 s and half the load,
catch-up took 4.3 s instead of 1.8, because the rate starts at its floor.

My first block device was `qemu-storage-daemon` with a throttled FUSE export. All three nodes found wrong checksums on it within seconds. They found none on a file system of 30 lines in its place.

## What remains

- `zone-return` at its full size has not run with these changes.
- A returning node has no clients at first, so nothing paces its own reads: 2.5 s of comparisons, and then its reclamation, which copied up to 75 MB/s each way. That harms others only on a shared disk.
- A replica still fetches bytes that its peers have offloaded, and a donor's answer is discarded while the replica compares its old segments. Neither was measured.
- **The loss's own tail is not removed.** With all nodes on four cores, commit p99 rose from 30 to 126 ms at 5 to 7 s after the cut. The page servers claimed the lost shards then, and their store threads
  took 0.2 cores each instead of 0.05. At 16 s, new followers took 0.8. The event loops did no more than before, so replaced standbys were not the cause. Other jobs' pauses were as large as these.
- New subscriptions and shard moves still have fixed rates.
