# A killed `failover` leaves a slot that retains all WAL on its standby

**Found by.** A model tester of the clients.

**Symptom.** The failover is repeated on another standby. The first follows, but keeps 65 WAL files instead of 9, and nothing names its slot.

**Cause.** Only the failing command names `walbroker_failover_TIMELINE`, and the module's worker skips failover slots.

**Fix.** That worker runs on every standby, and drops the slot once replay is on a later timeline. Gateways and `restore-wal` serve only linked timelines, so no repetition needs it then.
A standby that streams from another server can reach an unlinked one, and keeps the slot.

**Cost.** Each standby uses one of `max_worker_processes`, and lists its slots every second.

**Test.** `postgres::slots::standby_drops_the_slot_of_a_killed_failover_once_it_follows_a_successor`. It creates the slot and the seal itself, because no kill hits that interval reliably.
