# A commit overwrites, and syncs do not overlap

## Problem

With a machine per node, commit p50 was 2.9 to 3.3 ms above a bare round trip and sync, and the target is 1.5 ms. The guess was
queueing: an append that arrives during a sync waits for it and then for its own, which takes 1.5 syncs on average.

## Options

A C program wrote 4 KiB blocks with `O_DIRECT | O_DSYNC` from 1, 2 or 4 threads, evenly staggered, and confirmed them in order. Each
cell is the p50 in ms from an arrival, at 10,000 a second, until its confirmation.

| Blocks | Syncs in flight | ext4 on a loop device, three machines | ext4 without a journal on virtio, six runs |
|---|---|---|---|
| Preallocated (before) | 1 | 2.34, 1.75, 2.86 | 0.25 to 0.38 |
| Preallocated | 2 | 2.94, 2.55, 2.75 | 0.29 to 0.37 |
| Preallocated | 4 | 3.24, 2.55, 3.08 | 0.33 to 0.43 |
| **Written before** | **1** | 0.59, 0.55, 0.72 | 0.16 to 0.21 |
| Written before | 2 | 0.63, 0.57, 0.66 | 0.22 to 0.25 |
| Written before | 4 | 0.64, 0.52, 0.82 | 0.21 to 0.30 |
| Written before, a file per thread | 2 | 0.71, 0.49, 0.76 | 0.23 to 0.28 |

The guess was wrong. Each overlapping sync takes longer by about the wait that it saves, presumably because a device flushes its cache
once at a time. Overlap was therefore not built into the store, where each frame would have had to name the last synced one to keep
corruption distinct from a torn write. A device without a volatile cache was not available, and might gain from it.

The cost was the first write to a preallocated block, which also syncs the block map. Only two log files were recycled per checkpoint.
That had been enough while input was delayed into large batches, but every frame takes at least a block.

## Decision

- All log files of a checkpoint are recycled, up to 160 MiB.
- A new file is filled with zeros while frames average at most 64 KiB, so bulk appends are still written once. A limit of 128 KiB
  raised the write amplification of alternating 200 KB and 4 KiB frames to 1.27.
- A thread creates and fills the next file once the current one is half full. Before, one commit in each file waited for two more
  syncs. A writer that needs the file early stops the filling.
- The first file of a boot is not filled, so that a start stays fast. Its 4,096 commits are as slow as before.

On a tenth of the fleet with a machine per node, commit p50 then was 1.1 to 1.75 ms above the bare round trip and sync, with a
median of 1.3 ms. The three changes were not measured separately.

## A frame in two files

A frame above 1 MiB that crossed the end of a file synced both files in turn. With syncs of 100 ms and a writer at 20 MiB/s, every eighth batch
did that, and the writer's 8 MiB filled. Both are now synced at the same time. Three alternating runs of 69,118 appends, on a shared machine:

| Syncs | Rejected appends | Commit p99, ms |
|---|---|---|
| In turn | 55, 1,920, 0 | 322, 913, 299 |
| At the same time | 3,945, 0, 0 | 1,155, 204, 203 |

The run with 3,945 had a load average of 41 to 59 from other work, and the others ended at 11 to 22. Syncs of 200 ms would fill that buffer in any case.
