# Granting and moving upload leases

## Who grants

A broker without a disk would issue an epoch twice after a restart. The object store could arbitrate,
but at one conditional write per move, and not during the outages in which leases matter most. The
replicas already have disks and a quorum rule, so they grant.

## Renewal: per node pair, or per upload

The starting design renewed all of a node's leases with one echoed heartbeat per peer. That needs a
support epoch per pair, so that a late echo cannot revive a lease that was granted away, and a way to
revalidate leases after support lapses.

A lease is used only when a segment is complete. So the holder asks a quorum at that moment, and the
grant lasts 3 s. This costs four messages per upload: about 1,600 a second on the reference scenario's
400 uploads, against about 2,700 echoes a second for 90 nodes with 30 peers (both computed). It needs
no support epoch. The replies also carry `uploaded_lsn`, so a holder that returns from a pause learns
what its successor stored before it sends anything. Only this design was built.

## Lazy or eager moves

Commit `f731cc8` moves a lease as soon as its holder is silent. Both versions ran side by side three
times, on a busy machine, with 6 log nodes and 13,297 timelines. One node was killed for 8 s.

| Policy | Lease changes | With no segment waiting | Upload lag p99, ms | Maximum, ms | Put amplification |
|---|---|---|---|---|---|
| Eager | 2,216 | 2,180 to 2,181 | 1,565 to 1,638 | 3,146 to 4,014 | 1.0 |
| **Lazy** | 29 | 0 | 1,556 to 1,647 | 3,195 to 3,424 | 1.0 |

The expectation was that eager moves buy a lower upload lag. They do not: the lag is the 3 s of
silence, and a lazy move after that takes two round trips. Commit latency did not differ beyond noise.

One lazy run moved a lease just after the node had returned, because its peers' sessions were still in
their reconnect delay. A peer's incoming session now counts as a sign of life.

## What the model check found

A restarted grantor assumed that its last grant belonged to the holder it had promised. But a
promise for a higher epoch is recorded even while the previous holder's grant is still running. After
a wipe, a 16-step trace gave two nodes valid leases at once. A restarted grantor now grants nobody for
one lease duration, unless the epoch is still 1. Content was never at risk.

## Holders that trickle

On a store with 1 to 2 s of latency, 6 of 20,000 seeds stored a segment late. After one stall or lease move, any progress
kept a lease. A holder in a crash loop, or with a store that mostly failed, stored one segment every few seconds, and each
cancelled a takeover that needs 3.3 s.

| Option | Result |
|---|---|
| Judge every holder by the age of the oldest segment | Rejected on paper: the backlog of an outage would move the lease every 10 s |
| Do so only for a holder that has restarted, or sent no upload limit, while the candidate's store worked | Chosen. 2 of the same seeds fail |
| Excuse a stall only if the peer could not write to the store either | Chosen. It cures seed 113507, whose holder was slow but never failed again |

The two remaining seeds move a replica about once a second. Each move of the holder waits for its grants to expire and
restarts the upload window. A holder that releases its lease when it leaves would fix that, and is not built.
