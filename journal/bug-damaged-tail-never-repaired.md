# A truncated or corrupt tail object was never repaired

A lead of model testers of the store paths and the operator's tools.

**Symptom.** A replica counted as healthy while every read of its offloaded bytes failed, and it could not upload that segment.

**Cause.** Only an object that listings omitted was a suspect, and an upload did not fall back to peers. A repair also failed as a
whole if one extent of the object was lost on every replica.

**Fix.** An object is also a suspect if its listed size is wrong, or a read of it has failed a checksum. A failed read brings the
next listing forward. Uploads fetch unreadable extents from a peer. A repair stores the extents that it has obtained, and retries
the others.

**Cost.** One corrupt response costs a needless copy of that object.

**What remains.** Nothing scrubs tail objects, so corruption that keeps the size is found only by a read.

**Tests.** `truncated_and_corrupt_tail_objects_are_copied_from_a_peer`,
`extent_that_no_peer_supplies_does_not_block_the_repair_of_its_object`.
