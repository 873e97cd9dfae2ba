# Log storage

## Problem

A log node holds 6,667 timelines and takes about 10,000 appends a second of about 200 bytes. A quiet timeline needs
most of a day to fill a segment, so nearly every file has live bytes for hours. An index entry per append grows without
limit, and a file per timeline costs an fsync per append. The node must also restart in about a second, and give a
returning peer the last minute of every timeline.

## How these figures were measured

One 32-core virtual machine with a virtio disk and ext4 without a journal. **Unrelated builds and tests ran at the same
time** (load average 15 to 85), except during the table under "One commit". Variants ran alternately, and ranges cover
all runs. Times are worse than on a quiet machine, and small differences mean nothing.

`BENCH` stands for `cargo bench -p walbroker-log-store --bench workload --`. A third of its appends are Zipf-skewed,
and it verifies every byte that it reads back.

## Own store or raft-engine

Commit `25af627` has the comparison (`BENCH --raft-engine`); `179ca07` removed it.
raft-engine 0.4.2 had one group per timeline, one entry per append, compression off, and otherwise its defaults.

`BENCH`: 3,000,000 appends (five minutes of a node) in synced batches of 1,024, closed-loop, three runs each.

| | Own store | raft-engine |
|---|---|---|
| Appends/s | 227,000 to 311,000 | 178,000 to 242,000 |
| Peak memory | 48 to 49 MiB | 219 to 220 MiB |
| Restart | 0.16 to 0.27 s | 1.05 to 1.60 s |
| Reading the last appends of all timelines | 600,000 in 0.75 to 1.13 s | 60,000 in 1.38 to 1.66 s |
| Slowest batch | 287 to 344 ms | **27 to 54 ms** |
| Write amplification | 2.7 | **1.14** |
| Bulk appends (see below) | 326 to 544 MiB/s | 139 to 174 MiB/s |

raft-engine writes less and never stalls, because it sorts nothing and had not begun to reclaim space. It pays with
about 75 bytes of memory per append, which extrapolates to 2.6 GiB an hour, and with a restart that replays everything.
That decided it. The own store's stalls are backpressure at over 20 times the reference rate.

## Design

- **Appends under 4 KiB are also buffered in memory**, and a checkpoint writes 12 to 16 MiB of them as a sorted run.
  The log is not read back for that. Larger appends are indexed where they are in the log, so bulk data is written once.
- **The manifest is the on-disk index of all runs.** The starting design had an index in each run. But merging leaves
  only some dozens of extents per timeline, which fit in memory. With one index, a checkpoint, a merge and reclamation
  are the same operation: copy some extents, then replace them. The price is that each checkpoint rewrites the manifest,
  and that a corrupt manifest loses the node's whole copy, which its peers then restore.
- **A tier is merged at 16 runs and 32,768 extents**, one file at a time. Extents of 256 KiB or more get their own files,
  which merges skip. A fan-in of 8 was rejected by calculation: 90 nodes would need about 1.1 GB/s of one disk.
- **Reclamation waits until the garbage exceeds its limit**, and then takes the emptiest files.

## One commit

4 KiB commits from a small C program, one run on an otherwise quiet disk.

| Method | 1 writer: p50 | CPU | 90 writers: commits/s | p99 |
|---|---|---|---|---|
| Buffered append, fdatasync | 0.39 ms | 130 µs | 16,500 | 10.7 ms |
| Direct append, fdatasync | 0.26 ms | 116 µs | 14,800 | 11.7 ms |
| Direct, preallocated, O_DSYNC | 0.18 ms | 70 µs | 17,900 | 10.0 ms |
| Buffered overwrite, fdatasync | 0.15 ms | 52 µs | 21,200 | 8.3 ms |
| Direct overwrite, fdatasync | 0.12 ms | 42 µs | 24,300 | 7.2 ms |
| **Direct overwrite, O_DSYNC** | 0.11 ms | 38 µs | 29,100 | 6.2 ms |

So log files are preallocated, recycled, and written with `O_DIRECT | O_DSYNC`: one system call per batch.

## Later changes

| Change | Its own effect | Kept |
|---|---|---|
| A stalled writer resumes after the checkpoint, not after the next merge step | Slowest batch 467–578 ms → 236–299 ms | Yes |
| A vector per timeline, sized from the previous period | CPU per append 2.4–2.5 µs → 1.9–2.3 µs, but 52–54 MiB → 69–70 MiB | No |
| One arena with a linked list per timeline, instead of vectors | CPU per append 2.2–2.3 µs → 1.6–2.0 µs, and 52–54 MiB → 48–49 MiB | Yes |
| O_DSYNC instead of fdatasync | C program, 90 writers at 9,500 commits/s, four runs: p99 2.8–4.0 ms → 1.7–2.4 ms. The higher throughput of the table above recurred in only one run. No visible effect on one store. | Yes |
| Eight spare log files instead of two | Bulk 368–675 MiB/s → 408–549 MiB/s: noise | No |

## Checkpoints that read

With every `pread` delayed by 400 ms, three nodes at the reference load stopped committing for 13 s. A batch waits for the checkpoint once the append
buffer is full, and the checkpoint waited for reads in four ways: it copied the live bytes of nearly empty files, one extent at a time; its thread
scrubbed; it waited for all readers before removing a file; and a repair held its lock.

| Option | Result |
|---|---|
| Abandon a checkpoint's reads once it is urgent | Rejected on paper: under sustained load nothing would be reclaimed. |
| Copy a log file's few large appends on another thread | Rejected on paper: they would no longer join the small appends between them. |
| **All reading on the merge thread, and pinned files instead of a barrier** | Chosen. |
| **Buffer large appends while they are under a quarter of the log** | Chosen with it. Such a log file has no live byte, and is recycled without a read. |

The two were measured together, with slow reads for 45 of 65 s, alternately on one 8-core machine:

| | Before | After |
|---|---|---|
| Commit p99, ms | 12,386; 13,304; 12,845 | 6.6; 7.0; 6.3 |
| The worst p99 of 100 ms, s | 13.0; 13.7; 13.3 | 2.5; 2.4; 3.0 |
| Source changes | 8,929; 7,964; 7,962 | 0 |

The remaining wait affects under 1% of the commits. It is probably the upload backlog limit, and was not traced.

## Results

**An hour of one node**, at six times its rate (`BENCH --appends 36000000 --rate 60000 --batch-size 600`, one run):
6,919 MiB used for 6,498 MiB live, write amplification 3.6, restart in 0.19 s, and the last minute of all timelines read
in 1.14 s on one thread. Memory rose from 40 to 63 MiB while the tiers filled, and stayed there for the last third. Each
further extent of 256 KiB or more costs 32 bytes. Longer runs were not made.

**90 stores on one disk** (`BENCH --stores 90 --appends 400000 --rate 10000 --batch-size 80`, one run of 40 s with all
cores busy, too short for a merge): 885,000 appends/s on 4.3 cores including the generator, p50 5.4 ms and p99 48 ms. In
a profile of one store at that rate, 60% of the time was in the kernel, so fewer and larger batches save the most.

**Bulk appends** (`BENCH --timelines 16 --append-size 256KiB --batch-size 32 --appends 8000`, or 12000), each after a
`dd bs=4M oflag=direct`: 47%, 50%, 58%, 69%, 71% and 81% of dd's rate, which itself varied from 561 to 996 MB/s. Write
amplification was 1.00. The target of 60% is therefore not shown. The process used 0.2 to 0.3 cores, and encoding does
not overlap with writing. [Bulk appends](bulk-appends.md) continues from there.

## Can the tests fail?

Twelve deliberate defects were tried: seven omitted syncs, a reused sequence number, a checksum without the address, a
merge that ignores a concurrent truncation, a marker left valid after corruption, and no read barrier. Ten failed a
test. The sync before the removal of orphan files and the read barrier did not; each now has a test that fails without
it. libFuzzer ran 9.4 million inputs through the frame and manifest decoders with no panic.
