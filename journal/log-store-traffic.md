# The log store's disk traffic under the region's load

## Problem

In `region-slice.toml`, log nodes wrote 2.3 times their appended bytes and read up to 2.8 times. The targets are 2.0 and 1.0. That 2.3 was low only because
merges fell behind: once they [no longer scanned all timelines](incremental-manifest.md), the store's benchmark wrote 2.98 times.

## Roofline

| Write | Per appended byte |
|---|---|
| The log: records of 490 bytes on average, 23 bytes of descriptor, metadata, and half a block for each frame | 1.09 |
| The checkpoint's run | 1.0 |
| The manifest, and zeros in new log files | 0.1 |
| One merge of the quiet timelines, whose bytes stay for hours | 0.24 |

The first three rows measure 2.19. So 2.0 needs over 40% of the bytes to be written only once, and read from the log. But a frame of 2 ms has about one
record of each timeline, and the upload of a segment would then read one or two blocks for each record.

## Options

`cargo bench -p walbroker-log-store --bench region -- --directory /dev/shm --seconds 150`, one run each, on a busy machine. A third of the segments are read,
as by their uploader. Reads are the bytes of system calls.

| Variant | Written | Read | Reads/s | Kept |
|---|---|---|---|---|
| Merges at 16 runs, and appends from 4 KiB stay in the log (before) | 2.98 | 2.22 | 6,058 | |
| **Runs wait two minutes, or for a million extents.** From 8 KiB, and merges read only near selected bytes | 2.59, and 2.60 in the final build | 0.84, 0.87 | 971, 1,053 | Yes |
| That, with files of their own for timelines that 5 of 8 checkpoints have copied | 2.58 | 0.88 | 1,322 | No |

These all have the separate files:

| Variant | Written | Read | Reads/s |
|---|---|---|---|
| Appends stay in the log from 1 KiB | 2.44 | 1.94 | 8,960 |
| From 4 KiB | 2.50 | 1.72 | 6,765 |
| From 8 KiB | 2.57 | 0.87 | 1,331 |
| From 64 KiB | 2.57 | 0.85 | 1,300 |
| From 64 KiB, with a fixed read-ahead of 128 KiB in merges | 2.59 | 1.06 | 1,270 |
| From 64 KiB, without the wait | 3.26 | 1.51 | 814 |
| From 64 KiB, with a checkpoint for each 64 MiB instead of 32 | 2.47 | 0.69 | 806 |

- Records of 4 KiB are 42% of the bytes. Left in the log, they save 0.07 in writes and cost 0.85 in reads, one record at a time.
- Separating frequent timelines was a wrong guess, which should have saved 0.2. Probably the wait already lets the same bytes be trimmed, and reclamation copies
  the slow ones anyway. It was deleted before its commit.
- These runs end before the second tier's first merge. With it, a run of 200 s wrote 2.91 and read 1.22. Each tier that a byte reaches adds up to 1.0 for that byte, or 0.24 for the quiet class.
- A limit of 2 or 3 million extents wrote 2.63 and 2.64 in 200 s, with 70 MiB more memory. That only postpones the second tier, and reclamation copies what merges no longer do.
- The larger buffer would cost every node up to 64 MiB of memory, and double the replay at a start.
- The wait costs up to 28 MB for each tier, and a read of a timeline's last two minutes has more extents. A node that needs over 7.5 s for a checkpoint's
  bytes, like those of the reference fleet, merges runs a little later than before.

**The target for writes is missed.** The whole slice with 10,000 idle timelines and no fault, for 80 s on an idle machine's disk and with the running digests below,
wrote 2.17, 2.14 and 2.14 times its bytes, and read 1.15, 1.14 and 1.11 times. So the reads miss their target too, narrowly. That is more than the benchmark's system calls,
probably because a short read loads the 64 KiB around it. A run of 40 s ends before most merges, and wrote 1.78 against 2.11 before.

## Running digests

Every replica read each segment back to compare it with the store, so uploads and comparisons alone read 1.0 times the bytes, and more in whole blocks.

| Where the digest is kept | Verdict |
|---|---|
| In `Replica` | Rejected on paper. The state of XXH3 takes six more cache lines for each append, on the one thread that limits the node. |
| In the log checkpoint, which has each timeline's bytes in order | Rejected on paper. Large appends bypass it, and the store knows no segment size. |
| A CRC of the segment, with 8 bytes of state | Rejected on paper. It needs a new header, and segments of 0.5.0 nodes lack it. |
| **In the driver, on a thread that gets every batch** | Chosen. No format or decision changes. The thread wakes for each 2 MiB, and also frees the batches. |

A digest is only a cache, which is used if it equals the store's. In every other case the segment is read as before, so a replica that finds an object missing or
different still uploads, or raises its alarm, from its disk.

**What still finds a damaged local copy.** Every read checks its blocks, and the scrubber reads all live ones. A copy whose digest has matched is about to be discarded, so
damage to it no longer matters, and is no longer repaired first. A defect of the log store that returned wrong bytes with valid checksums is still found on the uploader:
its object comes from its disk, and both peers compare that with what they received. It is no longer found on those peers, until they upload or serve such bytes.

Their gain was not isolated in the slice. By construction they end two thirds of the reads of segments, and `only_the_uploader_reads_a_segment_from_its_disk` bounds the rest. The
thread took 0.02 cores there, and 0.06 with 133,000 active timelines, each of which has about 450 bytes of state once its appends include the start of a segment.

## A larger buffer, and exact reads

A checkpoint costs an extent, an entry and later a merge for each of its timelines. It is now due after 4 KiB for each timeline of the last one, from 32 to 96 MiB.
Nodes of the reference fleet keep 32 MiB, so only nodes with many active timelines pay the memory. The store's benchmark, side by side on a busy machine:

| | Written | Read | Reads/s | Peak MiB |
|---|---|---|---|---|
| 25 s, three runs: before | 2.11 to 2.13 | 0.17 to 0.19 | 285 to 292 | 124 to 153 |
| After | 2.05 to 2.09 | 0.11 to 0.12 | 93 to 96 | 202 to 221 |
| 200 s, one run: before | 2.90 | 1.20 | 1,314 | 313 |
| After | 2.73 | 0.94 | 899 | 404 |

The 64 KiB around each short extent were the reads beyond the system calls: a node uploads a third of the segments, but loaded nearly all of each run. A read of 256 KiB or more now
loads only its own blocks, eight extents at a time. In the slice, with the larger buffer too, the reading threads took 11 to 14 MB/s from the disk instead of 24 to 31.

**A node that runs for long still writes at least 2.5 times its bytes.** The log and the run alone are 2.09, and the quiet timelines' bytes are merged. Not copying a record to a run
would cost one or two blocks of reads for each record of an upload.

## A small disk budget

On machines with a budget of 16 GiB, a node wrote 3.3 and read 3.2 times its bytes after 330 s, and its merge thread had grown from 0.02 to 0.27 cores. It retained 5.5 GB, a third of the budget.
From there, garbage is limited to a fifth of the live bytes, which was 30 s of trims. Reclamation then copies files whose bytes would soon have been trimmed. The store's benchmark, one run each:

| Budget and duration | Written | Read | Cores |
|---|---|---|---|
| 128 GiB, 200 s | 2.48 | 0.67 | 0.29 |
| 12 GiB, 200 s | 2.73 | 0.94 | 0.35 |
| 6 GiB, 170 s, with 10,000 idle timelines | 2.96 | 1.20 | 0.37 |
| That, with separate files for a checkpoint's ranges from 16 KiB; from 6 KiB | 2.90; 2.97 | 1.15; 1.19 | 0.35; 0.37 |

Separate files were again no gain, and were not committed. A higher limit would reach half of the budget, where the node offloads. So the limit stays, and a node needs a budget that
holds minutes of its appends. Whether a large budget ends all of that growth on a real machine has not been measured.
