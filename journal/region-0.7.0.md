# The region with the fixes of 0.7.0

The fleet, the load and the method are those of [the earlier runs](where-the-time-goes.md#the-region-at-b0e24406).

## Questions

One machine holds neither 20 million timelines nor 135 nodes with processors and disks of their own.

1. Do page servers now keep their shards through a zone's loss and return at 3 million appends a second? That collapse was first seen at this size, and was fixed on nine servers.
2. Which resource runs out first, when calm, in the loss and at the return? That decides the work on speed.
3. What does the loss add to the stall at a third of the load?

One share runs first, on nine machines. It tests the scripts, and shows whether the slice's [calm commit p99 of seconds](cost-of-0.7.0-fixes.md) also occurs when each node has its own disk.

Thread shares are *computing / kernel / disk / processor*, in percent, as the mean of the 90% of the machines that lost least to their host. The rest waits for input. *Processor* is the time in the run queue,
and *disk* is sampled eight times a second. Every figure is from one run. A machine has 4 virtual cores, of which the network's tunnel takes about 1.2, and none was ever busy on more than 3.3.

## One share, at `aabbd10c`

The calm commit p99 was 117 ms and the longest 197 ms, so no commit took seconds. **But the zone's loss failed 28% of the appends.** One log node lost 1.1 cores to its host. Before the cut it already lagged on
32,000 replicas, by about 500 MB, and took 38 of 50 MB/s. The cut put it into every quorum, and commits waited up to 21 s for its catch-up. It then took 65 MB/s: it had had the capacity, and had spent it on uploads.
A standing lag is a stall that waits for the next fault.

## The region on a store that was too slow, at `c8337474`

**This run was my mistake.** I gave the bucket a prefix, and the router spreads keys by their first two components, so most of the 16 store machines got nothing. It cost 220 core-hours.
I had tested the scripts with one store machine, which could not show that.

It did show what a store of a fraction of the needed bandwidth does. Two thirds or more of the appends were acknowledged, with a commit p99 of 20 to 29 s, while most page reads timed out and log nodes raised `upload_late`.
Page servers at `memory_limit` computed for 73% to 82% of their main thread's time on a third of their input, largely [for waiting reads](bug-waiting-reads-repeated.md).

## The region before the work on speed, at `c8337474`

The limit for requests is a bare round trip from a generator in the same window. A bare sync took 0.7 to 0.8 ms at the median and 6 to 8 ms at p99. The median log node lost 0.03 cores to its host, and the worst 1.0.

| Phase | 50% / 90% / last | Single requests, p50 / p99 | Limit | Event loop; page server's main thread | Why the last were last |
|---|---|---|---|---|---|
| Creation through the nodes | 312 / 322 / 324 s | 20,000 timelines: 7.4 / 22 s, at one generator | 5 s | 10 / 1 / 0 / 1 | All wait for the committer, which takes 1.9 cores |
| Opening a million timelines | 7.5 / 10.6 / 15.6 s | | 5 s | | Not traced |
| | Each generator's commit p99 | Commit; delivery stall; failed appends | | | |
| Steady load | 0.8 / 2.8 / 3.7 s | 32 ms / 1.5 s; 737 ms / 6.3 s; **0.15%** | 4.2 / 27 ms | 36 / 19 / 4 / 21; 36 / 21 / 0 / 31 | More work: log nodes append 16 to 92 MB/s. Two page servers had paused timelines |
| A zone's loss for 20 s | 4.5 / 19 / 30 s | 48 ms / 12 s; 573 ms / 12 s; **4.4%** | 3.4 / 19 ms | 38 / 20 / 5 / 24; 40 / 15 / 0 / 30 | Survivors that had lagged before the cut, probably |
| Its return | 9.4 / 24 / 36 s | 451 ms / 15 s; 1.2 / 10 s; **14%** | 3.9 / 21 ms | 52 / 15 / 1 / 23; 42 / 15 / 0 / 32 | Survivors' loops are never idle |
| 50 to 70 s later | 14 / 20 / 26 s | 64 ms / 17 s; 131 ms / 2.4 s; **13%** | 3.8 / 19 ms | 46 / 17 / 4 / 23; 43 / 13 / 0 / 31 | **No returned log node had caught up** |

No read was wrong, about 2,100 timed out in these windows, and every active timeline reopened with all its acknowledged records.

1. **Page servers keep their shards.** Each had 14 to 18 at the end, and 8 reads failed in the last 20 s. With 0.6.0, eight had none and 79,000 reads failed.
2. **Processors run out first, and the return costs more than the absence.** While a zone is gone, so are its page servers. When they return before its log nodes are current, they take all their bytes from the survivors,
   whose streams rise from 50,000 to 70,000. The survivors then have nothing left for catch-up: a third of the returned nodes kept 1 to 6 MB/s of 50, with their loops 60% busy. That state is stable.
3. **Page servers cost more than with 0.6.0,** 1.5 cores against 1.2, and the calm stall's p99 is 6.3 s against 1.7. The kernel's clearing of fresh pages was 22% of their time. These hosts may back fresh memory more slowly
   than the earlier ones, so the runs do not show a regression. The same holds for the creation, which took 188 s then.

## A third of the region, after the first changes

The question was whether catch-up finishes once it is paced by slack, when each node has twenty peers and four cores of its own. The build was `6c357f52` with the first form of that pacing, without link-time optimization.

**It did not.** No append failed when calm, or in the loss's last 10 s. Two seconds after the return 25% failed, and 10% to 14% until the end, 58 s later. Returned nodes received 37 to 62 MB/s of live appends,
and kept 1 to 34. Waiting for the donors' slack was circular, because they lacked it for want of the third replica.

## The region after the work on speed, at `20225e06`

The question: does the region now recover from a zone's return at its whole load, and what remains of the loss's tail at a third of it?

Sizes, settings and method are the same, on other machines, which lost about as much to their hosts. The run measures the changes only together. The third of the load followed the whole load on the same fleet.

| Phase | 50% / 90% / last | Single requests, p50 / p99 | Limit | Event loop; page server's main thread | Why the last were last |
|---|---|---|---|---|---|
| Creation through the nodes | 182 / 184 / 185 s | 20,000 timelines: 5.6 / 7.1 s, at one generator | 5 s | | No tail: all wait for the committer |
| Opening a million timelines | 6.5 / 8.9 / 18 s | | 5 s | | Not traced |
| **All appends** | Each generator's commit p99 | Commit; delivery stall; failed appends | | | |
| Steady load | 0.8 / 3.3 / 15 s | 25 ms / 2.1 s; 320 ms / 5.4 s; **1.6%** | 4.1 / 36 ms | 35 / 19 / 5 / 22; 35 / 23 / 0 / 29 | Slow or busy log nodes lag on up to 31,000 replicas |
| A zone's loss for 20 s | 3.5 / 15 / 27 s | 38 ms / 9.4 s; 737 ms / 10 s; **8.1%** | 3.1 / 21 ms | 35 / 18 / 3 / 23; 34 / 16 / 0 / 35 | Those nodes are then in every quorum |
| Its return | 8.9 / 15 / 23 s | 197 ms / 10 s; 1.4 / 14 s; **12%** | 3.8 / 27 ms | 54 / 16 / 1 / 23; 37 / 16 / 0 / 34 | Catch-up takes 20 / 40 s, and two nodes never finish |
| 50 to 70 s later | 5.6 / 11 / 12 s | 32 ms / 8.3 s; 104 ms / 4.5 s; **5.3%** | 4.2 / 35 ms | 39 / 18 / 5 / 23; 39 / 12 / 0 / 34 | Some log nodes of each zone that I looked at still lag |
| **A third** | | | | | |
| Steady load | 40 / 63 / 121 ms | 10 / 57 ms; 17 / 90 ms; none | 4.3 / 29 ms | 30 / 24 / 15 / 18; 30 / 13 / 0 / 29 | Within twice the network's tail |
| A zone's loss for 20 s | 80 / 176 / 217 ms | 15 / 109 ms; 34 / 868 ms; none | 2.6 / 19 ms | 35 / 21 / 13 / 15; 31 / 10 / 0 / 30 | Page servers: see below |
| Its return | 0.5 / 1.4 / 2.6 s | 21 / 967 ms; 32 / 754 ms; 511 of 20 million | 3.1 / 39 ms | 46 / 19 / 8 / 17; 35 / 11 / 0 / 30 | Catch-up takes 13 / 17 s, and one node does not finish |

A node has caught up once under 1% of its awake replicas lag. No read was wrong, 9 timed out in these windows, and every active timeline reopened with all that the whole load had acknowledged.

### What changed

- **Catch-up finishes:** on 28 of 30 nodes, against none. A minute after the return, 5.3% of the appends fail instead of 13%. Nine reads timed out instead of 2,100.
- **More appends fail before that:** 1.6% instead of 0.15% when calm, and 8.1% instead of 4.4% in the loss. A writer under a lasting overload now [buffers only 1 to 2 s](overload-beyond-capacity.md), which is the likely cause.
  The machines differ too, and one run cannot separate the two. The commit p99 did not clearly gain from it.
- Page servers send 1.45 GB/s instead of 1.93, and a log node reads 6 MB/s from its disk instead of 26.
- **Neither role takes fewer cores.** A log node's checkpoints now spend 0.18 cores in the kernel, on fresh pages of the page cache, and 0.06 at the end. Page servers lost 0.3 cores to
  [a regression](bug-snapshot-scrub-scans-catalog.md), which was fixed after this run.
- **The loss's tail at a third of the load is worse than with 0.6.0,** 868 ms against 336, and it is the page servers': commits took only 109 ms. Their sends rose from 15 to 55 MB/s as they claimed the lost zone's shards,
  and their main thread waited for a processor for 30% of the time. The regression's 0.4 cores were part of that.

## What stands in the way

| Obstacle | The measurement |
|---|---|
| The machines have no slack at the whole load | The busiest tenth use 2.8 to 3.3 cores, which is all that they get. Loops wait for a processor for 22% to 35% of the time |
| Nothing moves load off a slow or busy log node | Nodes append from under 30 to over 70 MB/s, and one that lags when calm stops its timelines in the loss |
| A loss makes survivors checkpoint the claimed shards at once | Page servers' sends nearly double at the whole load, and more than triple at a third |
| Fresh memory is slow on these hosts | Its clearing is 18% of a page server in the first minute |
| A commit has a fixed cost for each connection | At a third of the appends, the event loop is as busy as with all: 54% |
| The network | A bare round trip's p99 is 19 to 39 ms, so these machines can hardly confirm the target of 30 ms |
