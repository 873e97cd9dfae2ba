# The cost of the log store, on empty and aged nodes

## Problem

Small batches are written on the event loop's thread, so the store's CPU time and lock waits delay every socket. With
6 GiB on a node, 0.2.0 had a commit p99 of 20 ms against 6 ms. Bulk appends reached 38% to 66% of the disk.

All figures are from a quiet 8-vCPU virtual machine with ext4 without a journal, with the `bench log` options of
[performance](../docs/performance.md#one-log-node). Variants ran alternately. No stored format changed.

## Small appends

| Change | Appends/s per core, thousands | Kept |
|---|---|---|
| Before | 544, 515, 515 | |
| A borrowed batch, a counting sort, the growing extent inside the timeline's entry, and short lock holds | 555, 558, 526 | Yes |
| No pacing of compaction while appends outrun it (`b4c639d`) | 479, 534, 473 | No: 4% more appends/s, and the same longest stall |
| That, and prefetching the records of 16 timelines together (`c2e20a3`) | 492, 502, 492 | No |

The parts of the kept row were not measured separately, and its 4% is close to the noise. An append costs about 0.8 µs in
the event loop, 0.45 µs in the write and 0.65 µs in compaction, mostly in copies and cache misses. So 1 µs in all is out
of reach while a byte is written two to three times. On a fifth of the reference fleet, compaction and the index took about
6% of the log nodes' time: there the cost is the system call of each batch.

**Lock holds.** The compactor held the state lock to clone, scan and update the whole index. It now offers the lock after
every 32 timelines. A snapshot is still that of one batch, because a batch captures a timeline before changing it. The
effect on latency was not isolated.

**Zeroing new log files ahead** (`527e7cd`) was a wrong guess. In a C program with a 16 KiB commit every 5 ms, it cut the CPU time
from 370 µs to 220 to 300 µs. A fifth of the fleet used 2.99 and 2.62 cores without it, and 2.87 and 3.03 with it. A commit
sleeps three times even when it overwrites, probably because ext4 without a journal writes the inode for its new
modification time. The `lazytime` mount option was not tried.

## Bulk appends

The store alone, with frames of 11 MiB, on a disk of 870 to 1,050 MiB/s:

| Writes of a frame | MiB/s |
|---|---|
| 2 MiB with `O_DSYNC`, four threads (before) | 1,015, 827, 756 |
| The same on one thread | 772, 757, 756 |
| 4 MiB with `O_DSYNC`, four threads | 858, 803, 891 |
| 1 MiB with `O_DSYNC`, eight threads | 811, 867, 886 |
| 2 MiB and one `fdatasync`, four threads | 1,100, 916, 910 |
| 512 KiB and one `fdatasync`, four threads | 973, 907, 996 |

Writes of 1 MiB with one `fdatasync` were kept. They raised a whole node from 369, 518 and 564 MiB/s to 480, 577 and
584 MiB/s, which is still under half of the disk. The store is therefore not the limit. In the profile, the largest cost was
the first touch of tmpfs pages by the peers and the object store. The node also reads a third of the bytes back, and has only
one frame in flight; two frames were not tried.

## Aged nodes

With 6 GiB, the commit p99 was 17.2 ms against 9.1 ms. A merge could take more runs than it had read windows (64), and then
dropped all windows for each timeline, so that a 2 KiB extent cost a read of 128 KiB. With at most 48 runs, the p99 was
9.5 ms against 6.9 ms, and the fill rose from 333,000 to 371,000 appends/s. These are single runs, the builds also differ by unrelated
commits, and an earlier run with 5 GiB had 11.5 ms without the limit. The evictions were found by reading, not counted.

During the closed-loop fill, the p99 is about 280 ms: a writer that outruns merging waits for whole checkpoints.
