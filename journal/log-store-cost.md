# The cost of the log store, on empty and aged nodes

## Problem

Small batches are written on the event loop's thread, so the store's CPU time and lock waits delay every socket. With
6 GiB on a node, 0.2.0 had a commit p99 of 20 ms against 6 ms. Bulk appends reached 38% to 66% of the disk.

All figures are from a quiet 8-vCPU virtual machine with ext4 without a journal, with the `bench log` options of
[performance](performance-0.3.0.md#one-log-node). Variants ran alternately. No stored format changed.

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

## Version 0.4.0

The targets are 2,000,000 small appends/s on an 8-core node, and 75% of the disk for bulk appends. Both are missed.

| Change | Its own effect | Kept |
|---|---|---|
| Merges have their own thread, and admission follows the compaction debt | A batch no longer waits for a merge. Not timed alone. | Yes |
| A checkpoint follows the records of 16 timelines in turn | User time of the store's benchmark: 7.1, 7.6, 8.0 s → 5.1, 5.6, 5.9 s | Yes |
| Prefetching only the next record, overlapped index lookups, and hot fields first | The same benchmark: 7.0, 7.8, 7.5 s. An earlier series had shown 3% to 21% less. | No |
| A checkpoint per 32 MiB instead of 16 | Write amplification over 600 to 800 MiB: 2.5 → 2.1 to 2.2, in builds that differ by other commits too | Yes |
| A large frame is read with the length of the next one | User-space copies in a bulk profile of the event loop: 26% → 2%. The first profile also covers reads. | Yes |
| A batch is confirmed before it is indexed, and sealed without visiting its replicas | Not timed alone | Yes |

The store's benchmark ran alternately on a busy machine, as `--directory /dev/shm --appends 6000000 --batch-size 4000 --reads 1
--skewed-fraction 0`. Prefetching 16 timelines had gained nothing with the smaller buffer, which probably stayed in the processor's cache.

`RecordCache` and `AppendBuffer` both hold recent bytes, but only the second is a copy: the first refers to receive buffers. The store
could refer to them too, but one small record would then keep up to 128 KiB alive until the next checkpoint. That was not built.

Single runs on a quiet 32-vCPU machine, with the node on 8 vCPUs, its peers on tmpfs, a disk of 1,800 to 2,650 MiB/s, no link-time
optimization, and before the change to sealing. Utilization is sampled over one second.

| Load | Result | Event loop | Disk thread | Checkpoints | Disk busy | Peak MiB |
|---|---|---|---|---|---|---|
| 200 bytes, 4 writers, 16,000 in flight, 3 s | 1,207,000/s | 79% | 52% | 45% | 40% | 203 |
| The same with 8 writers | 1,040,000/s | 91% | 48% | 47% | 46% | 193 |
| 8 writers, 64,000 in flight | 917,000/s | 50% | 20% | 27% | 30% | 215 |
| Bulk, 4 writers | 549 MiB/s, 21% | 61% | | | 69% | 274 |
| Bulk, 8 writers | 720 MiB/s, 32% | 70% | | | 82% | 253 |

The event loop limits small appends. Its profile is flat and mostly cache misses, since 6,667 replicas take 4 MB. So the target needs
several loops. With 64,000 in flight nothing is saturated; the suspect is the credit window, which falls to about 200 appends per
session after a deferral. A sustained 2,000,000/s would also need about 1.6 GB/s of the disk: the log, a checkpoint, and a merge's read and write.

For bulk appends, 75% of this disk is 1,700 MiB/s. The loop needs 0.7 s per GiB, mostly for the kernel's copy from the socket, which
allows 1,400 MiB/s, and uploads read a third of the bytes back.

On an 8-core machine that also ran the peers and writers, small appends rose from 519,000 and 596,000/s in 0.3.0 to 809,000 and
838,000/s, and bulk appends from 254 to 391 MiB/s, on a disk of 1,300 to 1,600 MiB/s.

## A disk of 1,000 MiB/s

The node had 8 of 32 vCPUs, on a busy host whose disk other work also used. Builds have no link-time optimization.

**Roofline.** An append of 200 bytes writes 228 to the log and 200 in a checkpoint, and a merge reads and writes it again. This disk
therefore allows 2,400,000 a second before the first merge and 1,250,000 afterwards. The loop needed 0.55 to 1.0 µs for an append, and the disk
thread about as much without its waits, so each allows 1,000,000 to 1,800,000.

**The credit window is not the limit.** One run each, in thousands of appends a second. The second build read every session regardless of admission,
so its window never shrank.

| Writers, in flight | With admission | Event loop | Without | Event loop | Peak MiB, with and without |
|---|---|---|---|---|---|
| 4, 16,000 | 607 | 63% | 769 | 62% | 167, 171 |
| 8, 32,000 | 801 | 63% | 1,035 | 90% | 215, 301 |
| 8, 64,000 | 858 | 61% | 959 | 89% | 210, 266 |
| The same, with the node on tmpfs | 1,414 | 61% | 747 | 99% | 189, 221 |

With admission, writers merge what waits: at 64,000 in flight a request had about ten records, and a frame of 2 MB took 5 to 8 ms beside the
checkpoint. The disk is then the limit, as the last row shows. Without admission nothing merges, and the loop saturates at about 1,000,000.

| Change | Its effect | Kept |
|---|---|---|
| Prefetching the records that a frame and the buffer copy, and copying a frame's parts outside the lock | Thousand appends/s per core on tmpfs, alternating: 481, 485, 478 → 647, 732, 509. The build also sends small batches without an allocation. | Yes |
| Decoding and socket calls on another thread | Not built. They are about a quarter of the loop, which is 61% busy under admission. | |
| Several loops | Not built. They would share the disk, its one write in flight and the checkpoint thread. | |

On the disk, the kept change is within the noise. With 4 writers and 16,000 in flight, 762, 386 and 696 became 839, 702 and 611 thousand a second. With 8
and 48,000, 990, 625 and 941 became 660, 917 and 997. The target stays missed.

## The bound for several loops

Two independent `bench log` clusters, each with half of the load, stand in for two loops. All processes shared 8 vCPUs, with `--record-size 200
--timelines 6667 --in-flight 48000 --duration 3s` in total and peers on tmpfs. Cells are thousand appends a second, in two alternating rounds.

| Measured nodes on | One process | Two, summed |
|---|---|---|
| tmpfs | 2,026, 1,817 | 2,049, 2,108 |
| The disk, at 1,000 and then 2,400 MiB/s | 761, 1,249 | 1,142, 2,174 |

One loop already carries about 2,000,000 appends a second, which writers merge, and a second adds 1% to 16% on these shared cores. Several loops were
therefore not built. The gain on the disk is from more writes in flight. A trace showed checkpoints running back to back, each writing 27 MiB in
about 50 ms, as writes of 256 KiB that took turns with frames of 1 MB.

## Compaction's writes grow with the frames

The same benchmark with one process, alternating, on a disk of 1,400 to 2,800 MiB/s, without link-time optimization:

| Size of a run's writes | Thousand appends/s | Kept |
|---|---|---|
| 256 KiB (before) | 1,095, 1,005, 1,129, 978, 1,080 | |
| 2 MiB, in the first run only when not paced | 1,944, 1,432, 1,215 | No: on a disk of 10 MiB/s, a commit would wait 200 ms behind one |
| Twice the average frame, from 256 KiB to 4 MiB | 1,358, 1,768, 1,493, 1,048 | Yes |

With 2 MiB, a checkpoint's run took about 33 ms instead of 50. **The rates overstate the gain in capacity.** The peers on tmpfs form a quorum, so a
node that falls behind fetches the rest after the 3 s of load, which adds over a second. That happened in every run of the first row, and in the last
run of the others. Runs of 3 s also contain few merges. The target of 2,000,000 on a disk stays missed.

`overload.toml` on 8 vCPUs, once: goodput 363,000/s and the fair tenant's commit p99 35 ms, as before. It missed both bounds of 30 ms after the surge,
with 44 and 75 ms. Other work starved the run without the change.

## Filled files make large appends worth buffering

At three times the reference load, large appends exceed a quarter of the log on many nodes. They stayed in place, so no log file was recycled, each new
one was filled with zeros, and reclamation later copied the large appends anyway.

| Option | Outcome |
|---|---|
| Buffer every append of a frame up to 64 KiB | Not kept. It also copies bytes that are trimmed before their file is needed, and enlarges a replay's buffer. Its one run was starved. |
| Each filled byte allows one more byte to be buffered, up to one file | Kept. A store that recycles its files behaves as before, and so does a replay. |

12 log nodes and 7 page servers ran at that load per node on 8 vCPUs for 40 s, in three alternating pairs. Rates are a node's mean in MB/s, from the
`write_bytes` of its threads over 27 s. Frames are too small here for the previous change to apply.

| | Before | After |
|---|---|---|
| Log | 6.3, 6.2, 6.3 | 6.3, 6.1, 6.2 |
| Zeros | 2.0, 2.3, 2.3 | 0.6, 0.6, 0.6 |
| Checkpoints | 4.0, 4.4, 4.1 | 5.0, 5.3, 4.9 |
| Reclamation and merges | 1.6, 1.6, 1.3 | 0, 0, 0 |
| **Write amplification of the run** | 2.91, 2.98, 2.94 | 2.59, 2.55, 2.57 |
| Peak disk use, MiB | 398, 448, 466 | 298, 298, 298 |
| Peak memory, MiB | 166, 161, 163 | 173, 170, 166 |
| Commit p99, ms | 11.0, 11.1, 11.7 | 12.8, 30.3, 11.9 |

The 30 ms is unexplained, and other work shared the disk. Merges begin at 16 runs, which is later than these runs end.

Writing small appends only once was rejected on paper. An index into the log needs a new format, and the first merge would read single records at random.
