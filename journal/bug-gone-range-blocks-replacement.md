# A gone tail range stops trimming, moves and replacements (partly open)

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has the bug.
- **Symptom.** After a recovery had lost an offloaded range, later segments were not stored, and a replaced disk stayed unverified.
- **Cause.** The failures of the first segment shrank the upload window to one segment, and each retry began with that segment.
  `uploaded_lsn` and catch-up advance in order, and nothing records that a range is gone.
- **Fix.** A segment with a suspect tail object is uploaded after the others, so up to 1,023 later segments reach the store.
- **Open.** Trimming, moves and replacements still wait. Two designs were rejected without being built. Skipping the segment loses its readable
  remainder. Copying the extent as lost lets moves drop every reference to an object that the store only hides for a while. A fix needs a catalog
  record of the accepted loss, and segments with holes.
- **Tests.** `segments_after_a_range_that_every_replica_has_lost_are_stored`, `known_issue_range_that_every_replica_has_lost_blocks_a_move`.
