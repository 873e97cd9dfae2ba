# Recovery acts only on positive evidence

## Problem

Four faults lost acknowledged bytes on real clusters of three or four log nodes. The simulation found none of them, because its
start-up was a separate, atomic copy of the real one, and its store never gave a wrong answer.

| Fault | Cause |
|---|---|
| One empty listing of `tails/` after a power loss | Each replica discarded its log to fetch it from peers that had done the same, and then deleted the objects. |
| A flipped bit in a log frame, then `node remove` of a peer | Replay took the frame for a torn write, so the disk counted as rebooted. |
| A start on an empty disk, killed after its first manifest | The manifest erased the only evidence that the disk had been empty. |
| `node remove` beside a restored disk | A timer declared the silent node's disk lost. |

## Tail objects

| Option | Result |
|---|---|
| Confirm the absence with a GET, then discard the log | Rejected on paper. A store that lists nothing can also answer 404, and the bytes on the disk never depended on the object. |
| Keep the replica unverified until the object is replaced | Rejected. If a lifecycle rule has deleted all three copies, the next reboots stop the timeline permanently. |
| Verify at once, and repair in the background | Rejected. A restored disk would count as a full copy while it lacks bytes. |
| **Rewrite the extents, from the object or else from a peer, and wait up to 30 s for that** | Kept. It is the rewrite of sparse objects with another input, so the discard and the listing at start-up are gone. |

A false listing now costs a copy. The generation test on deletion intents went too: any intent on a live object costs one copy.

Two relatives: a node that started on an empty directory, as with an unmounted volume, deleted its predecessor's objects at once. It now waits
until every replica is verified. And one listing could delete an intent, which now needs a confirmed absence.

## Disks

- A frame is synced before the next one begins, so a valid header with a later sequence number proves corruption. The last frame has
  no successor until the empty one that an idle node writes after 200 to 400 ms. Corruption of a frame that young, together with a
  power loss, still passes for a torn write.
- A deleted or truncated last log file left no trace. The file at the cursor is now created and synced before anything refers to it.
- Applying the first batch before the first manifest would have made the start atomic without a flag. That misses a disk which the marker
  shows to be old, when the machine reboots while it waits for the store. The file `damaged` covers both.
- A restored disk that has missed a generation is known to be old from the catalog alone. It counted as rebooted, and is now damaged. A copy
  from within the last generation remains undecidable, which is why the declaration needs a flag.
- btrfs needs space to overwrite allocated blocks. Writing the frame again could mix two frames in a crash, so the node reopens its store, as a
  verified restart with a new salt, until there is space.

## False 404s at a start

A node that started while the store answered 404 exited and blamed a restored bucket, even on a warm restart. A restored bucket and a
mistyped prefix must still end a start within seconds, so waiting in every case was no option.

| Question | Evidence |
|---|---|
| Is this object missing? | Nine GETs within a second miss it, while nine concurrent ones find the catalog's first batch. At any rate of random 404s, that errs at most once in 260,000 times. |
| Does this location hold no cluster? | The first batch is missing, a listing agrees, and the node's disk has not used these settings. |

Without that evidence a node waits, or serves suspended. Writing and reading a probe would be a better control, but a node must write
nothing to a store that may be another's. A page server or an empty disk therefore still exits if reads and listings are wrong together for a second.
A fault that denies only some keys, constantly, cannot be told from a restore.

The simulated registration now gets a stale catalog during false 404s. That found two faults, in 3,000 seeds from 2^32:

| Fault | Fix | Failing seeds without it |
|---|---|---|
| A new machine recorded a request that the catalog then refused. No longer empty, it was refused for good. | A refused request is withdrawn. | 162 |
| After an interrupted start, an older entry looked like another disk's. The node exited, or marked its disk as damaged. | A request for a later generation covers it. | 141 |

A power loss between a refusal and the withdrawal keeps the request. That is not simulated.

## The end of the catalog

A load of the catalog ended at its second 404, even if the two were for different versions. With 40 timelines in as many batches, and
2% of a client's GETs denied, 5 of 30 runs of `timeline list` omitted timelines, and 26 of 30 with 10%. `store verify` reported that the
store holds "all 0 segments of 0 timelines". Both exited with code 0.

| Option | Result |
|---|---|
| Confirm each 404 with six GETs and a listing | No short answer in 90 runs. Rejected on paper: under continuous commits the next batch exists by then, so a load might never end. |
| **List the batches first, and repeat the GET of a listed one** | Kept. It costs one request. All 60 runs were complete, and with 50%, 12 were complete and 18 failed with an error. |

A load can still be short if two GETs and the listing are wrong together, or two reads of a directory store. A process that already has a
catalog refreshes it without a listing, so two false 404s can hide a batch from it until the next poll or relay.

## What the tests find

Faults were put back one at a time, and 2,000 seeds from 2^32 ran on each.

| Fault | Failing seeds |
|---|---|
| A replica discards its log when a listing lacks its object | 32 |
| Damage is not stored across an interrupted start (in the simulated disk) | 482 |
| A disk that missed a generation counts as rebooted | 131 |
| A replaced machine may take its id back | 564 |

The simulated disk has no frames or files. The log store's own tests cover those: 600 random corruptions of log files, and a power loss at every
file system call of a start. The simulation's two machines with one id take turns, with packets in flight, and do not run at the same instant.
