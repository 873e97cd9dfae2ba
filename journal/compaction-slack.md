# The log store's compaction uses the disk's slack

## Problem

The slice's calm commit p99 was 34, 2,851 and 6.4 ms [in three runs](cost-of-0.7.0-fixes.md), against 6 to 8 on 0.6.0, and reclamation was known to delay commits.

The store's benchmark now reports the delay of commits from when they were due. `--disk-rate` emulates a device that serves requests in order, and `--disk-burst-ms` a cloud volume that saves unused bandwidth.
At 180 MB/s, of which the load needs 110, commits waited for 50 to 120 ms even before the first merge. A trace of each thread's writes showed three causes.

1. **A checkpoint's writes were two to four times as large as the frames.** The log then had a fifth to a third of the disk, less than it needs. Its frames grew, and so did the checkpoint's writes, up to 4 MiB. Merges used the same size.
2. **Checkpoints were bursts.** One lost its pauses after 40% of an interval, and had none if the previous one had ended within a second, which at the region's load is marginal.
3. **Reclamation had no pauses while it was continuous,** and neither had a merge whose inputs it wanted. After a stop of 1 s, the merge thread took 56 of 160 MB/s while commits were 0.9 s behind.

## Is it a regression?

Not in the log store: its writer, checkpoints, merges and policy were the same in 0.6.0 and in the measured build, and earlier builds had 293 ms in one run.
The three causes turn a short slowdown of a shared disk into seconds. Without priority on a saturated machine, the benchmark had a p99 of 1 to 7 s at 150 and 180 MB/s.
**That they caused those two runs is likely, and not proved.** No idle machine was available: with a load average near 200, the slice itself had 6.9 s before these changes,
and `zone-return` with them did not converge within the 330 s that the run had.

## Decision

- Each background thread has a [limiter](slack.md) that the frames' durations feed. Without slack it works 2% of the time, and with slack 25% as before, because the frames do not show what the disk's other users lose.
- That least share rises with the square of the urgency: the disk use from the eager limit to 2/3, or the overdue extents. A repair ends all pauses. So the work finishes, and takes from commits only what it needs.
- A checkpoint's next write is due when the appends have advanced in proportion, so that it ends at 160% of the buffer's limit. Its part of the manifest is paced too.
- Writes have 256 KiB, and follow the frames only as far as their thread is late.

## Measurements

`--seconds 100 --disk-budget 6GiB --idle-timelines 10000 --disk-rate 180MB` on tmpfs. Each column ran side by side, with priority on a saturated machine. Cells are the commit p99 and p99.9 in ms.

| Variant | First | Second | Third, with the limit of 25% |
|---|---|---|---|
| Before | 57, 101 | 39, 90 | 39, 85 |
| The limiter, and checkpoints in step | 53, 89 | 19, 29 | |
| **That, and small writes** | | 13, 20 | 14, 27 |
| With a burst of 50 ms: before | 22, 50 | 7.7, 15 | 8.8, 20 |
| The limiter, and checkpoints in step | 16, 40 | | |
| **That, and small writes** | | 5.4, 13 | 5.2, 14 |

With the final form of the limiter, a fourth run had 33, 62 before and 9.0, 18 after, and with the burst 8.8, 18 and 5.4, 13. The slice was not run with the final build.

**Wrong guesses.**

- The limiter alone, under a cgroup's limit of 150 MB/s, gave 70 against 80 ms, and 76 against 76. Checkpoints decided the tail, not merges.
- The first checkpoints in step gained nothing either. They ended later, so every second one began within a second and had no pauses. The interval now counts from start to start.
- A least share of 5% that rose linearly was 60 MB/s on a volume that completes writes at once until its burst is spent.
- Removing a file of 16 MiB on a file system with `discard` delayed a sync by 4 to 13 ms, and no more. Pauses between removals would delay as many commits, so none were added.

## Cost

- The append buffer reaches 160% of its limit instead of 140%: up to 19 MiB more.
- Without slack the disk use settles higher, by 1% to 4% of the budget in these runs. An idle store frees its garbage up to four times as slowly.
- At 150 MB/s and on starved processors, both versions fell seconds behind. No order of the work helps a disk that cannot carry the log, its checkpoints and the copies.
