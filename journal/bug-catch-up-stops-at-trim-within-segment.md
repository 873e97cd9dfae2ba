# In a store outage, catch-up stops at the offloaded bytes of an uploaded segment

**Found by** a model tester of the core.

**Symptom.** A node returns behind bytes that its peers have offloaded, in a segment that is uploaded but not checkpointed. It does not catch up, so a peer's failure stops the timeline.

**Cause.** Once the segment has matched, `release_offloaded_range` empties the donor's partial range, while its trim point is still the segment's start. `skip_offloaded_prefix` takes the bytes between them to be on the donor's disk.

**Open.** A donor must report its first byte on disk, whichever object holds the earlier ones. `handle_backfill` needs that too.

**Test.** `known_issue_catch_up_needs_the_store_for_offloaded_bytes_of_an_uploaded_segment`.
