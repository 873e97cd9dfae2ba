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
