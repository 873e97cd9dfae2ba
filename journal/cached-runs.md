# Runs stay in the page cache

## Problem

A replica moved 3.5 bytes of disk traffic for each appended byte in a zone's return, and 1.3 of them were reads. The target is 2.

## Where the bytes go

From each thread's `/proc` counters in `region-slice.toml`, for 147 MB/s that the three replicas append:

| Traffic | Per appended byte |
|---|---|
| The log's frames | 1.0 to 1.1. Descriptors are 23 bytes of a mean record of 490, and padding is half a block in a frame of 100 KB or more. No block is written twice |
| Checkpoints: their runs, and the manifest | 0.95 to 1.0. Large appends bypass them |
| Zeros in new log files | 0 after the first seconds |
| Merges and reclamation | None at first. From 75 s, 0.25 to 0.6 written and 0.3 to 0.6 read |
| Reads for uploads and clients | 0.2 to 0.4 |
| Reads for a returning node | 0.9 to 1.9 while it catches up |

Nearly every byte that is read was written within the last two minutes, with `O_DIRECT`, on a machine with free memory.

**Part of the 1.3 is the harness.** On the nodes that a `power_loss` targets, its library reads the old bytes before each overwrite, and log files are recycled.
In `zone-return` that is a third of the nodes. `read_amplification` also includes the read-back after the load.

## Options

| Option | Verdict |
|---|---|
| Keep fast timelines in the append buffer until they are trimmed | Rejected on paper: 1 GB of memory, and as much to replay at a start. |
| Leave them in the log, on the replicas that do not upload | Rejected on paper. It saves at most 0.3 in writes, but keeps 2 GB of log and 2 million extents, and a new uploader reads a block for each record. |
| Write their runs without a sync, and keep the log until they are trimmed | Rejected on paper: the same log to keep and to replay after a power loss. |
| Shorter descriptors | At most 0.04, for a new format. |
| A cache of the store's own | It would count as the node's memory, and need a size. |
| **Write runs through the page cache, and read them from there** | Chosen. The kernel takes it back when memory is short. |

Each write of 256 KiB is followed by `sync_file_range`, so the device sees the same requests as before. The file's `fdatasync` is unchanged.
The log stays direct: [for bulk appends](bulk-appends.md) the page cache cost too much. The scrubber, a start and a repair still read the device.

The store's benchmark with `--seconds 130 --disk-budget 6GiB --idle-timelines 10000`, side by side on a shared machine and disk, once:

| | Written | Read from the device | Cores | Commit p99, ms |
|---|---|---|---|---|
| Before | 2.31 | 0.97 | 0.54 | 28 |
| After | 2.31 | 0.05 | 0.51 | 24 |

With [fast runs](fast-runs.md) and [pacing](compaction-slack.md) too, and a memory limit on the process, which itself takes 270 MiB:

| | Written | Read from the device | Sum |
|---|---|---|---|
| Before, with 512 MiB | 2.40 | 1.11 | 3.51 |
| After, with 512 MiB | 2.20 | 0.70 | 2.90 |
| After, with 2 GiB | 2.20 | 0.19 | 2.39 |

## A bound on the cache

At first the cache grew to the size of the runs. On 30 log nodes in virtual machines, disk reads fell from 26 to 6 MB/s, but a node spent 0.17 cores more in the kernel, because those hosts back a fresh page slowly.
A run file is therefore evicted once 1.5 GiB have been written after it, so that later files reuse its pages. Runs of slow timelines stay until their first merge, which reads all of them.

| The benchmark for 120 s with a budget of 12 GiB, once | Peak memory with the cache, MiB | Read from the device |
|---|---|---|
| No bound | 5,100 | 0.03 |
| With the bound | 2,953 | 0.08 |

The rows of the earlier tables have no bound. The measuring machine did not show the cost of fresh pages, so **the gain in processor time is not measured.** An aged node was not measured with the bound, and will read more.

**What it costs.** The region's node takes 2.7 GiB of page cache, if nothing else needs the memory. A damaged block of a cached run is found by the scrubber, and no longer by a read, which returns the right bytes.
