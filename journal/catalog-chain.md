# The catalog chain and conditional creates

## Problem

141 processes follow one catalog of 200,000 timelines through an object store. A node must hold only its
own part, restart while the store is down, and never see an older version than it has acted on, because
it deletes the replicas that its catalog lacks.

## Choices

- **Batches hold resulting entries, not commands.** A command such as "move this replica" cannot be
  applied by a joining node that has never seen the timeline. Validation runs once, in the committer. A
  page server that gains a shard reloads from the snapshot, because the committer, itself a page server,
  does not have that shard's timelines.
- **Versions share memory** through `imbl::OrdMap`, whose diff skips shared nodes.
- **The cache is synced before a version is published**, and a damaged file is discarded whole. Reading
  it up to the damage would yield an older version.
- **Content decides every conditional create that does not succeed**: conflicts, lost replies and broken
  connections all end in a GET and a comparison. A nonce makes two equal commits differ, or both would
  win the same generation.

`cargo run --release -p walbroker-harness --example store_bench`: one run, 141 clients on 4 threads, on a
32-core machine with a load average of 47 from other work.

| Step | Time |
|---|---|
| 140 nodes take a generation at once | 1.8 s |
| The same with 20 ms per store request | 5.5 s |
| Create 200,000 timelines | 0.92 s |
| 140 nodes read them | 0.75 s |
| Load the whole catalog; load one node's part | 98 ms; 73 ms |
| 10,000 uploads of 16 KiB | 1.2 s |

Commits are serial, so a fleet-wide start costs about two store round trips per node. Registration and
generation share one commit. Letting the winner commit the losers' proposals too would remove the
linear term. It is not built, because only a fleet-wide reboot needs it.

## What failed

MinIO closes its connection after a 412. The next PUT from the pool then sometimes failed with a
broken pipe, and `object_store` does not repeat an interrupted conditional PUT. The
first fix repeated it at once, which sent a segment up to four times when only its replies were lost. It
is now repeated only after a GET has found no object.

## Known limits

Tombstones are never dropped, and add 16 bytes each to a snapshot. Segments in a directory store have no
checksum, because the object must be the raw log and the backend has no metadata.
