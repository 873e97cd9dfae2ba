# A gone tail range stops uploads, moves and replacements (open)

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has the bug.
- **Symptom.** After a recovery had lost an offloaded range, later segments were not stored, and a replaced disk stayed unverified.
- **Cause.** `uploaded_lsn` and catch-up advance in order, and nothing records that a range is gone.
- **Not tried.** A fix needs a catalog record of the accepted loss, which uploads and catch-up skip.
- **Test.** `known_issue_range_that_every_replica_has_lost_blocks_a_move`.
