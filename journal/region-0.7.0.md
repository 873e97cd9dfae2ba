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
