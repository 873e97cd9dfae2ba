# Partial segments replace tail objects

## Problem

Up to 0.5.0 the bytes of an incomplete segment reached the store only under disk pressure, in tail objects. Each node packed its own copy of many
timelines into one object, so a byte was stored three times, and an object stayed alive for its last live extent. That needed an index, a table of
objects, rewrites, merges, deletion intents and the substitution of a peer's object, and each had its bugs (`bug-tail-extents-unbounded.md`,
`bug-running-nodes-delete-restored-tails.md`, `bug-recovery-deletes-tails-of-moved-replicas.md`). An idle timeline's last bytes were on three disks for ever.

The region has 3,000 suspensions a second, and 667,000 hibernating replicas per node.

## What an object holds

| Option | Verdict |
|---|---|
| The segment's whole prefix, replacing the previous object | Rejected on paper. One object per timeline, but quadratic: 3,000 suspensions a second at half of a 16 MiB segment are 24 GB/s. |
| Canonical ranges, as in a Fenwick tree, so that `archived_lsn` implies the keys | Rejected on paper. Exact ranges need many PUTs for a suspension, and rounded ones copy a byte about 17 times. |
| **The bytes since the last archival, under a key that names the range** | Chosen. The range fixes the content, so every replica may create the object, and none owns it. |

The key is `segments/TIMELINE/partial/START-END.v1`. The design had the partial segments beside their segment, but a listing by prefix must end at a path
component, and would have returned all segments of the timeline. Blocks of 4 KiB have checksums for range reads.

## Who knows which objects exist

| Option | Verdict |
|---|---|
| A list in the replica's metadata, exchanged between peers | Rejected. It is the tail table again, it does not fit a dense record, and the message wakes the peers. |
| Always list before storing | Rejected. Three listings and a PUT are four expensive requests a suspension. At $5 per million, each costs $39,000 a month in the region. |
| **The store, with positions in the replica** | Chosen. A replica has `archived_lsn` and its offloaded range. Whoever needs the objects lists them. |

The lease holder stores a small range without looking. The other replicas start later, compute the same key, and compare the object with their own bytes. So the
usual suspension is one PUT and two GETs, and also a three-way comparison. If the holder is dead, the second replica's GET fails, and it stores the range.

Archival reads a hibernating replica's bytes and updates its record without waking it. A node starts at most 240 archivals a second, so 667,000 idle
replicas take 46 minutes after an upgrade. Timelines that can still meet `archive_after` go first.

## Deletion

The faults of tail objects had one cause: a node deleted an object because its *metadata* said that the bytes were elsewhere. After a rollback of the store,
or beside an old disk, that was false. Now the deleting node first reads the same bytes from the segment or a containing object, in the same store. Containment is a
strict order, so concurrent sweeps cannot delete each other's last copy, and nothing has to be recorded before a PUT.

The procedures are async functions over a trait of five operations. The simulation runs the same functions, one request per event, and its checker
tests each deletion against the remaining objects. Random seeds found three leaks, and no loss:

| Leak | Rule |
|---|---|
| A lagging replica stored a range after the uploader's sweep | An object of another member than the lease holder is followed by a sweep. |
| A node crashed between hibernating and its sweep | A replica with a pending sweep stays awake, and a start sweeps the awake replicas. |
| A segment expired before the sweep, so nothing contained its objects | Objects below the archive's start are deleted without a comparison. |

## Before the format gate

| Option | Verdict |
|---|---|
| Keep writing tail objects until `cluster upgrade` | Rejected. It keeps all code that this change deletes. |
| Do not offload | Rejected. A fleet under disk pressure would refuse appends during its upgrade. |
| Write the new metadata records early | Rejected. 0.5.0 could not open the disk again. |
| **Offload to partial segments, and record the range as an extent of a tail object that never exists** | Chosen. 0.5.0 opens the disk, finds the object missing, and repairs it from a peer, as it does any lost object. |

Archival and the deletion of tail objects wait for the gate. A tail object is deleted once each range of its index is found elsewhere in the store. The readers of
objects and indexes remain, because a backup from before the upgrade must open.

## Three lost disks

`timeline repair` continues the log at the end of the stored bytes. The first version started at term 1, and the end-to-end test hung: a consumer refuses a term
below the one that it has seen. The term is now the Unix time in seconds. A seal is only on the disks, and must be repeated.

## Offloaded bytes that a peer needs

In 0.5.0 a replica had to copy every byte of the incomplete segment, so a range that all replicas had lost blocked moves and rebuilds for ever. Since the objects are shared,
a replica can now rely on a prefix that its peers have offloaded, without reading it. It must first offload its own earlier bytes, because its offloaded range has no holes.

## Measurements

All runs shared 32 cores with a load average of 60 to 280, and the new version was a test build against a release build. The times are only a rough comparison.

**`scenarios/small/incomplete-segments.toml`**, the log nodes' requests in three runs each. The log has 147 MB.

| | 0.5.0 | Partial segments |
|---|---|---|
| Bytes offloaded | 381 to 416 MB | 153 to 200 MB |
| PUTs of those | 226 to 256 | 1,262 to 1,847 |
| GETs of those | 2,261 to 3,990 | 11,883 to 17,246 |
| Listings of those | 16 to 18 | 4,710 to 5,855 |
| All GETs of the fleet per second | 194 to 242 | 730 to 811 |
| Upload lag, p99 | 2.5 to 3.5 s | 4.6 to 8.7 s |
| Catch-up | 1.6 to 3.3 s | 3.9 to 14.7 s |

So disk pressure stores under half of the bytes on average, but needs several times the requests: an object has one timeline, and an offload is only about 100 KB on these disks of 32 MiB.

That has a cost when processors are scarce. At a load average of 90 to 230, three of six runs failed with `late_commit` on one to four timelines, and no record was lost. In the one that
was traced, a replica was lagging when a peer lost power, and had not caught up 5 s after the peer's return. 0.5.0 passed its three runs in that table, and failed one on all 140 timelines at 280.
In that trace, the peers' confirmation of each object took about three quarters of a read of offloaded bytes. Omitting it was rejected, because it keeps the bytes of a changed
copy of the store out of a segment. Instead a node remembers the checksum of each object that its own bytes contain, and such a content needs no peer.

With a raised scheduling priority, three runs with that change and one without all passed, with an upload lag of 2.1 to 2.5 s against 2.6 s, and 664 to 732 GETs a second
against 789. So the failures need starved processors, and the change is not shown to prevent them.

**`scenarios/suspensions.toml`**, one run of about 6,070 suspensions at 100 a second on three nodes, less a run without archival:

| Request | Count | Per suspension | At 3,000 a second, extrapolated |
|---|---|---|---|
| PUT | 5,916 | 0.97 | 2,900 |
| GET of a partial segment or segment | 11,924 | 2.0 | 5,900 |
| GET of the store's identity or a write counter | 33,745 | 5.6 | 16,700 |
| Listing | 587 | 0.1 | 290 |

The checks of the store are most of the GETs. Concurrent tasks could share them.

**The live upgrade from 0.5.0** ends with 168.1 MB in the store for 167.8 MB of log.

Six deliberate faults were each caught by a test: no comparison before relying on an object, none before deleting one, deletion without a readable cover, no deletion, no archival, and
deletion of a tail object despite a gap.

## An offload beside an upload

An offload that ended while its segment was being uploaded freed bytes that the upload had yet to read. The failure counted against the store, shrank the
node's window, and moved the lease. Repeating the upload without a penalty was rejected on paper: it would read from the store what the disk had just held. Those bytes
now stay until the PUT has ended, which delays their release by at most one upload.

## Not solved

- Once all three replicas have offloaded a range, the store has its only copy. That was three objects in one store before.
- A range that is gone everywhere still stops trimming, because its segment cannot be uploaded.
- A replica that holds part of an offloaded range needs the store to catch up.
- Three nodes may merge the same range at once. They create the same key, so that costs only requests.
- A PUT of a crashed node can arrive after its timeline's deletion. The periodic sweep of deleted timelines removes it.
- Audits cover only awake replicas. A lost object of a hibernating timeline is noticed when a read or an offload needs it.
- Segments are not compressed, and that was not tried.
