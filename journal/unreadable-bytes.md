# Intact bytes that no client could read

## Problem

A history check of 0.5.0 found three runs in which acknowledged bytes were unreadable although a rebooted node's disk held them. Its peers had offloaded
those bytes, and had lost the tail objects through a restored disk or bucket. In two, the holder waited to compare its bytes with peers that could not read them.
That ended with [the comparison](trusted-writers.md). In the third it had also missed a range that was gone, so it could never reach its peers' end.

## Options for the lagging holder

| Option | Result |
|---|---|
| It serves clients while unverified, once its peers supply nothing more | Built first. The bytes are right, but a rebooted disk cannot be told from a restored one, and 12 simulation tests failed, most with "serves from a lost disk without reconciliation". That rule stays. |
| It becomes verified as a lagging replica if both peers are ahead | Not built. The two peers are a quorum, but it would vote before it has caught up, and a verified disk would no longer mean a third copy. |
| Peers repair the readable prefix of their extent | Not built. Extents would have to split, and the repair would have to search for the boundary. |
| It supplies only its peers, and they serve their clients | Chosen. A verified replica decides what is committed, and an unverified one is a donor, as in catch-up. |

A read goes to the peers only if its tail object is suspect, and never if a peer has sent it, so reads cannot circle and a store outage causes no extra load.
During an outage, the lagging holder's bytes therefore wait for the store. A failed fetch carries no state, so the next one to that peer asks for the state alone.

## The holder truncated its bytes

The first test with real nodes still failed. The missed range came from a later writer, and its commit had pruned the first term from the peers' histories. The
holder had lost its `commit_lsn` with its power, found no common term, and truncated its log to fetch it again. Version 0.5.0 did that within 5 s of an append.

Histories are now pruned only below the trim point, up to 16 terms, which replaces a special case for offloaded bytes. `commit_lsn` is stored within 5 s, for a
replica that misses more terms than that.

## The loss of all three disks

Three empty disks verified each other unless the store had a segment or an indexed tail object of the timeline, so a short timeline restarted empty without an alarm.
No replica can tell that from a timeline that was never written, so both now stop. A state says whether its replica is empty after a loss, and the alarm needs that of
every peer. The search of the store in the log node is deleted. `timeline repair` still makes it, and `--all-empty` covers many timelines. The repair needs no new state:
it changes the replica's cause to that of a reboot.

Tests: `unreadable_bytes::`, `lost_disks::`, `loss_of_every_disk_`.
