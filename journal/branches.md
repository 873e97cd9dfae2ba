# Branches

## Problem

A branch must cost the same for a parent of any size, at 500 a second. Four things stood in the way: a segment's key names one timeline, a log began at a
segment boundary, the last bytes of a parent are on its three disks only, and a tombstone or an expiry deleted whatever the timeline had.

## Where the inherited bytes are

| Option | Verdict |
|---|---|
| The child reads from the parent's replicas until the parent has uploaded the fork's segment | Rejected on paper. The creation would need no store request. But the parent could not be deleted, the loss of its disks would break the child, and its repair could put other bytes below the fork. |
| Copy the fork's segment up to the fork into the child | Rejected on paper. That is 8 MiB on average, or 4 GB/s at 500 a second. |
| **The parent first stores its own log up to the fork, and the child reads the parent's objects** | Chosen. That is the archival which an idle parent gets anyway, done early. All branches of a parent share it, and an archived parent needs no request. |

So a branch depends on objects and on the catalog, and on no ancestor's replica. A repair never resumes below the stored bytes, so it cannot contradict a child.

## The child's replicas

| Option | Verdict |
|---|---|
| `start_lsn` stays a segment boundary, and each replica's metadata gets the fork | Rejected. Every test for an empty log, every first position of a consumer and every new replica would need the fork too. |
| **`start_lsn` is the fork** | Chosen. The spec does not grow. To a replica, the bytes between the segment boundary and the fork are an offloaded range, which it already handles. |

Replication, elections, moves and hibernation are therefore unchanged. Only the key of a read differs, and the catalog supplies it. The child uploads its first segment
whole, so every complete segment has one owner. The first *readable* LSN is `archive_start_lsn`, which for a branch lies below `start_lsn`.

## The catalog's entry

Three sparse tables, of which a timeline that is no branch and has none uses nothing:

| Table | Content |
|---|---|
| `branches` | The parent and the fork. Also the **source**: the nearest ancestor that has written a byte below the fork, and the LSN from which its objects hold the log. |
| `pins` | For each source, its branches in the order of their first readable LSNs. The first one limits the source's expiry. |
| `retained_logs` | For a deleted source, the range that its pins span. |

A list of all ancestors in each entry was rejected: at a depth of 500, each creation would write 500 pins. A lookup instead follows the sources, in memory.

Refusing to delete a parent, as the design on paper had it, would make "reset a database to a branch, and drop the old one" impossible. A deleted source keeps its entry and pins
its own source, and a release passes up the chain.

The commit checks the parent again, so of a branch and an expiry or a deletion that race, the first wins. A new pin always lies in readable log. What any catalog version permits
to delete thus stays deletable, and a sweep with an old catalog is safe.

## Depth

Each complete segment is one object at any depth. But 500 generations that each add a few bytes would spread one incomplete segment over 500 prefixes, each with its own listing.

| Option | Verdict |
|---|---|
| Read the 500 parts in parallel | Rejected on paper: 1,500 requests for one read. |
| A branch that is branched stores its whole first segment up to the fork | Rejected on paper: one part, but up to 16 MiB for each generation. |
| **It stores only its small inherited parts, once it has four** | Chosen. The rule is that of partial segments: each part that stays has twice the bytes of all later ones. A chain of 500 has at most 7 parts, and copies a byte fewer than 10 times. |

The range to merge is part of the entry, so the replica that stores it and the commit that relies on it cannot disagree, even across releases.

## Measurements

Release builds on 32 vCPUs, at real-time priority beside a load average of 130 to 180. Store requests take 25 ms at the median and 200 ms at p99. Each row is one run
of `scenarios/branch-rate.toml`: 10,000 branches at 500 a second, and as many deletions.

| Parents | Median | p99 | PUTs/s |
|---|---|---|---|
| 1,000, with 1,500 appends/s in all, before the catalog's commits were shortened | 199 ms | 406 ms | 326 |
| The same, after that | 168 ms | **344 ms** | 336 |
| One, with 500 appends/s | 205 ms | 356 ms | 44 |
| 100, with 2 appends/s in all, so that nearly no branch needs an archival | 137 ms | 253 ms | 23 |

**The target of 300 ms at p99 is missed for a parent that is being written,** and the scenario's expectation fails. The last row is the catalog's commit alone. The archival adds about 90 ms at p99, and must
precede the commit, or a branch could exist without its bytes. A second replica is asked after 80 ms. A shorter delay would cost more PUTs, and is not measured.

`cargo bench --bench branches`, before the shorter commits, with medians of 21:

| | Depth 1 | Depth 500 |
|---|---|---|
| 1 KiB a generation: all 40.5 MiB | 442 ms | 413 ms |
| Its last MiB | 79 ms | 165 ms |
| 128 KiB a generation: all 102 MiB | 450 ms | 419 ms |
| Its last MiB | 75 ms | 111 ms |

A scan does not depend on the depth. A read of the fork's segment alone does, by up to a factor of two: it waits for the slowest of several parts. A branch of a parent
that was just written took 174 ms for 1 MiB, and 177 ms for 1 GiB.

## What the simulation found

Its model is the tree of forks, and shares no code with the pins. After these fixes, 7,000 seeds with about 120,000 forks passed.

| Defect | Fix |
|---|---|
| A sweep that was restored after a restart, beside an older catalog, deleted a parent's inherited objects (5 of about 310 seeds). | A sweep waits until the catalog confirms its garbage. |
| A branch pinned an ancestor that only had a merged copy of its bytes. | The source is the ancestor that wrote them. |
| A replica archived for a fork before the format gate was open. | It refuses. |
| A fetch from a peer stored inherited bytes under the child's prefix. | It stores only the child's own. |

Each of five deliberate defects fails it, in so many of 60 seeds: no limit on a parent's expiry (34), no retained log (28), an early answer to `Archive` (51), a pin that is
never released (43), and no sweep after a release (8). The first and the last two need seeds with retention.

## Open

- `scenarios/small/branches.toml` passed with seed 1. Seeds 2 to 4 ran side by side at a load average above 200, with a saturated generator. They had no wrong or lost
  byte, but each had commits that took 12 to 15 s, and in two the writer exited because no node answered for the catalog. The store answered every request within 0.4 s while the nodes reported timeouts, which suggests starved threads. The cause is not established.
- A branch that is never written pins its parent's log from about the fork on, because a timeline keeps its last stored segment.
- No replica scrubs the segments of a deleted parent. Only `store verify` and reads find their loss.
- The three tables are in every process's memory and in the snapshot's header. Millions of branches are not measured. A lookup follows the sources, so its CPU time grows with the depth.
- Random seeds rarely merge inherited parts. A directed chain covers that.
