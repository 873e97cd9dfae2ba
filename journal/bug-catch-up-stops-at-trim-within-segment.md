# In a store outage, catch-up stops at the offloaded bytes of an uploaded segment

**Found by** a model tester of the core.

**Symptom.** A node returns behind bytes that its peers have offloaded, in a segment that is uploaded but not checkpointed. It does not catch up, so a peer's failure stops the timeline.

**Cause.** Once the segment has matched, `release_offloaded_range` empties the donor's partial range, while its trim point is still the segment's start. `skip_offloaded_prefix` takes the bytes between them to be on the donor's disk.

**Fix.** The donor's empty partial range now lies at its first byte on disk, and the replica may skip everything below it. That also covers `discard_stored_prefix`.
Its reads of those bytes fall back to the segment, as they do after any upload. A new field was rejected on paper: both fields would have to be read for a donor of 0.6.0.

**Cost.** None. With a donor of 0.6.0, which reports an empty range at 0, the replica waits as before.

**Test.** `catch_up_needs_no_store_for_offloaded_bytes_of_an_uploaded_segment`.
