# A killed `failover` leaves a slot that retains all WAL on its standby

**Found by.** A model tester of the clients.

**Symptom.** The failover is repeated on another standby. The first follows, but keeps 65 WAL files instead of 9, and nothing names its slot.

**Cause.** Only the failing command names `walbroker_failover_TIMELINE`, and the module's worker skips failover slots.

**Open.** No fix has been tried. The worker could run on every standby, and drop that slot once replay is on a later, linked timeline.

**Test.** `known_issue_slot_of_a_killed_failover_stays_on_its_standby`. It creates the slot and the seal itself, because no kill hits that interval reliably.
