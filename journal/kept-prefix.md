# A gap in a replica's log

## Problem

Three known issues had one cause. A replica returns during a store outage, and its peers have trimmed or offloaded the bytes that follow its own.
It must keep its bytes, which may be the last copy, and it must continue where its peers' disks begin. A log was one range, so it waited for the store,
and the loss of one peer then stopped the timeline. Version 0.5.0 copied complete segments aside if they fitted.

## Options

All were argued from the code, and only the last was built.

| Option | Verdict |
|---|---|
| Discard the bytes if commits need the replica | It loses a segment that the store has lost too. |
| Copy them to a second key of the log store, in parts | It needs no new format, but an asynchronous copy whose every step survives a crash, and a second key in each read, repair and recovery. |
| Rename the range to a second key | A checkpoint or merge in flight relocates extents by timeline id. The renamed ones would keep pointing into a freed buffer. |
| Shift the later bytes so that they follow the earlier ones | Disk positions would differ from LSNs for good. |
| **A gap: `WriteOperation::Skip`** | Chosen. It is one atomic write, copies nothing and takes no space. To the log store, a gap is an extent without a file. |

## Rules

- Replication sees the log after the gap, exactly as after a reset. Elections, commits and reconciliation are unchanged.
- The kept prefix is freed by the existing rules: a complete segment after its comparison, and the rest after its offload. Reads of it use the disk.
- The replica stays awake, counts the prefix toward its retention, and is not discarded after a move. `--recover-store` uploads the prefix first.
- A gap is made only after a comparison has failed, the replica's own or the node's last. With a working store, the usual return never has one.
- If a corrupt block truncates the log within the prefix, the prefix is the log again.

## Wrong guesses

- At first an unverified replica also kept the bytes of an incomplete segment. Two tests of `unreadable_bytes` failed: they expect a disk that may be old to wait until the store
  has its bytes. It now offloads first, as before. A rebooted node needs the store for its start anyway.
- The tests with real nodes took `start_lsn = 0` in a replica's progress as proof that it holds a segment. That is now the end of the gap, because a third replica
  must learn that it cannot fetch the gap. They ask for the node's uncompared timelines instead.

## Checks

3,000 further seeds of six kinds passed, and made 71 gaps. A build that makes a gap without waiting for a failed comparison passed 7,800 seeds, with 1,256 gaps.

Those runs had a weak checker, as a review found: it skipped P1 and P2 for a gap whenever the store lacked a kept segment. It now exempts only the kept segments, and only from P2.
2,000 seeds of seven kinds passed the stricter rule, with 68 gaps.

## Limits

The gap needs format level 2, and no tail object in the log. A replica that falls behind again extends its gap, unless it holds a complete segment after it, or any byte after it while its peers have offloaded the next ones. It then waits as before
(`known_issue_catch_up_needs_the_store_for_a_second_gap`).
Its peers trim only with a working store, and can then confirm its segments, so that takes two outages with no answer between them.

Tests: `comparison::` in the simulation, `gaps::` in the log store, `lagging_replica_commits_beside_the_only_copy_of_a_segment_and_stores_it_later`.

A second gap was not attempted in 0.7.0. `KeptPrefix` would become a list in the replica's metadata, which needs a new format level, and each read plan, comparison and recovery would have to visit every entry.
