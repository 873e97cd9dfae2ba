# A killed `failover` leaves a slot that retains all WAL on its standby

**Found by.** A model tester of the clients.

**Symptom.** The failover is repeated on another standby. The first follows, but keeps 65 WAL files instead of 9, and nothing names its slot.

**Cause.** Only the failing command names `walbroker_failover_TIMELINE`, and the module's worker skips failover slots.

**Fix.** That worker runs on every standby, and drops the slot once replay is on a later timeline whose history file is from a gateway or `restore-wal`. Those serve only linked timelines, so no repetition needs it then.

**Wrong guess.** The first fix took every timeline of a standby without another upstream for linked. A model tester restarted a promoted, unlinked server as a standby, as Patroni does. It replayed its own timeline, lost the slot,
and could never be linked. `standby_keeps_the_slot_of_a_failover_after_its_own_unlinked_promotion` covers that.

**Cost.** Each standby uses one of `max_worker_processes`, and lists its slots every second.

**Test.** `postgres::slots::standby_drops_the_slot_of_a_killed_failover_once_it_follows_a_successor`. It creates the slot and the seal itself, because no kill hits that interval reliably.
