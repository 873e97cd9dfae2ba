# Disk pressure and freeing space

Except for the soak, figures are from debug builds with 32 MiB disks, on a machine with other load. Each is one run unless a range is given.

## Quiet timelines were refused

A timeline could retain four times the space below 13/16 of the budget. With 250 equal timelines, that space is about
26 KiB when they stop, and the next 256 KiB log file takes the allowance to zero for everyone.

A fixed floor per timeline was rejected on paper: it suits only one timeline count. The floor is now a share of the
next 1/16 of the budget. In `many-busy-timelines`, refusals of quiet timelines fell from 447 to 0, and peak disk use rose
from 26.5 to 27.2 MiB.

## A few extents pinned whole objects

With 250 timelines of 256 KiB segments under random faults, 174 MB of tail objects remained for 52 MB of live extents.
With rewriting, 141 MB remained for 57 MB when the run ended, and a run that waited longer had 100 MB for 56 MB. Bytes
written to `tails/` rose from 214 MB to 229-237 MB.

Each extent stores its object's size. A listing could supply the sizes too, but recovery would then depend on the store.
The limit applies to the node's total and only after 5 s, because most sparse objects empty by themselves.

Random simulations have too few timelines to start a rewrite, so directed tests cover it. Once, with the threshold removed,
3,000 seeds relocated 280,599 extents under faults, and none failed.

## Appends were refused on a starved machine

In a failed run of `incomplete-segments` at a load average of about 250, a node stored less than one 4 MiB object a second
while 5.7 MB/s arrived: the disk reads, the PUT and the wait for the next tick ran in series. Four objects may now be in
flight. With 1.2 s of store latency as that scenario's only fault, refused records fell from 4,091 to 0.

That was not the only cause. With three copies of the scenario on one shared core:

| Version | Runs | Refused records of 20,876 | Commit p99 during faults | Runs not converged at the deadline |
|---|---|---|---|---|
| Before | 9 | 8,117-12,804 | 45-91 s | 1 |
| Quiet floor, rewriting, four objects | 6 | 7,146-11,083 | 100-113 s | 5 |
| Also slow start in the writer | 3 | 3,039-4,199 | 71-80 s | 3 |

The second row was a regression. A refused writer sent its whole buffer with every retry, and probably did so more often
because each small success reset its backoff. It now retries with one chunk, and widens the window as the replica flushes.
Every version fails this run, which offers more than the processor can do. The last accepts more, and so drains for longer:
in the run that was traced, only the next periodic checkpoint was missing at the deadline.

## Writers were refused while offloading was freeing space

A full node refused every writer above its allowance, even when the only cause was that offloading ran behind. Since
`6c636d8`, a timeline that retains less than four equal shares of the budget gets a refusal that the writer only retries,
for as long as a tail object was stored in the last 30 s (10 s after a failure). In the simulation, 30 timelines on a store
with 8 s of latency are slowed and none is refused. The starved run above was not repeated.

## Uncommitted tails deadlocked a move

Uncommitted bytes can be neither trimmed nor offloaded, and an election or a move must first copy them. Nodes that each
held a different tail of half a disk waited for each other forever ([seed 10400](simulation.md#results)). `6c636d8` limits
a timeline's uncommitted bytes to 1/16 of the budget, and to an equal share of 1/8 once the node holds that many. An append
at the commit LSN is always accepted, so every timeline advances. With the limit removed,
`fleet_converges_after_each_node_was_sent_a_tail_of_half_its_disk` fails. That test once required every tail to be committed, and failed for 6 of 60
start delays: the two replicas without an unacknowledged tail had voted first, and rightly dropped it. It now checks convergence for 20 delays.

The limit follows the node's own budget. A peer with a much smaller one can still be unable to copy the tails.

## A full disk beside a slow store

The slowest random seeds had a disk of four segments and a store with 2 s per request. Their writers' buffers of 10 KB had to pass
through that disk. A byte stayed for about 8 s: 2 to 4 s for its checkpoint and that manifest's cross-check, then for the upload of the
previous segment or the previous offload, and then 4 s for its own object. These waits now overlap. An extent is written early, and
stays pending until its bytes are checkpointed and first on the disk.

The table counts only the seeds with that disk and store, among the first 200,000 or more, per 200,000 seeds. Single runs.

| Option | 23 s or more | 25 s or more | Over 30 s |
|---|---|---|---|
| Before | 96 | 41 | 2 |
| Offload down to 1/16 of the disk instead of 1/4 | 89 | 40 | 2 |
| Several offloads of a timeline at once, of checkpointed bytes only | 68 | 24 | 0 |
| Copy early, and discard what cannot be used when the object is stored | 38 | 8 | 0 |
| Copy early, and keep the extent pending | 15 | 5.7 | 0.3 |
| Also space out small objects | 14 | 5.5 | 0 |
| **Also require a reservation for an append above 1/8 of the disk** | 10.5 | 1 | 0 |

Rows 3 and 4 omit 4 and 28 seeds that failed in those prototypes, which could leave unused objects. Eight objects in flight, or longer queues
of pending extents, gained little. Copying early is limited to stores on which an object takes over 1 s: on a fast one, it would write a
small object at every tick. A timeline has at most four pending extents, so a stalled page server costs a bounded number of objects.

The last row has another cause. A writer merges its buffer into one append when it resends, and an append at the commit LSN was always
accepted. On this disk that left uncommitted tails of half the budget, which waited for all other writers, and once in about 3 million
seeds deadlocked. With the least real budget an append is at most 1/32 of it, so the rule applies only on a smaller file system.

## A reboot rewrote every tail object

The DELETE of a previous generation could land after a restored disk had listed the object, so each new generation copied
all its extents. Since `a5f284f` a node stores an intent and confirms its generation before each DELETE. A starting node
then knows which objects are at risk, and a reboot rewrites none. Each deletion costs one more PUT, one more DELETE and a
catalog read.

## Soak

`scenarios/soak.toml` ran on a release build of `680fd4c`, once with each [allocator](allocator.md#the-soak), at the same time on
four shared cores. Each run had 13.3 million records, 36,000 churned timelines, 63 faults and no violation.

| Figure | Limit | mimalloc | glibc with `malloc_trim` |
|---|---|---|---|
| Disk use above twice the untrimmed bytes, MiB | 256 | 79 | 87 |
| Peak disk use, MiB | 2,048 | 398 | 411 |
| Checkpoint storage for 105 MB of live pages, MB | 210 | 80 | 79 |
| Write amplification | | 4.4 | 4.0 |
| Memory growth of log nodes; page servers; the broker | 1.15 | 1.09; 1.08; 1.01 | 1.04; 1.07; 0.97 |

A [later run](performance-0.3.0.md#soak) with glibc had a write amplification of 5.8, and a mimalloc run beside it 5.6. The
cause of that rise was not isolated. Growth is the last quarter over the second. A page server grows for 11 minutes, until its 128 MiB block cache is full.
`scenarios/small/soak.toml` checks the two space limits in 25 s: three runs had 8 to 9 MiB of excess, and 4.2 to 4.4 MB of
checkpoints for 4.6 MB of live pages.

## Objects that land after a deletion

A store can apply a PUT after its sender has timed out or died. The design assumes at most 15 minutes, the lifetime of an
S3 signature.

| Late object | Found by | Test |
|---|---|---|
| A segment from a running process | A sweep every 30 s while the PUT may land (`5199a8b`) | `segment_that_lands_after_the_deletion_is_removed`, `failed_upload_that_lands_minutes_after_the_deletion_is_swept` |
| A segment from a dead process | The sweep 30 s after the deletion, or else the hourly one | `full_sweep_deletes_late_uploads_and_nothing_else` |
| A tail object | The node's listing every 30 s | `offload_that_lands_after_the_deletion_is_deleted` |

The last test found a leak. A restarted node without tail objects stopped listing after 5 minutes, so an offload of its
previous process that landed later stayed until the next restart. It now lists for the whole 15 minutes (`05fff1e`).

`restoring_every_disk_does_not_restore_a_deleted_timeline` restores all three disks to a state with a complete segment that
is not uploaded. Nothing is uploaded, because a node reads the tombstone when it takes its new generation.
