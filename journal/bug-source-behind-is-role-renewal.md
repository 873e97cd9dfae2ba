# An event showed a source behind its consumer

**Found by.** A model tester of request histories.

**Symptom.** `SourceChanged` had an `lsn` above its `source_commit_lsn`. Delivery was correct.

**Cause.** A late primary becomes the standby at its own position, but the event carried the consumer's.

**Fix.** The event carries the position from which that standby continues. The tester's check then found 0 of 49 such events.

**Cost.** None.

**Test.** `consumer::tests::hedges::demotion_of_a_late_primary_is_reported_at_its_own_position`.
