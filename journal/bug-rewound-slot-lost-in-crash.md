# A crash of the new primary undid the position of its slot

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** `failover` exited with 0, but after a crash `ingest` failed on removed WAL.

**Cause.** PostgreSQL saves a slot when it is created or copied, and a moved one only at a checkpoint.

**Fix.** A slot that must start before the last checkpoint is a copy of a rewound temporary slot, made by
`pg_copy_physical_replication_slot`. A repetition also rewinds a slot that is beyond its timeline.

**Cost.** That takes a SQL connection and a second free slot.

**Test.** `postgres::slots::slot_of_failover_keeps_its_position_in_a_crash` and `slot_of_init_keeps_its_position_in_a_crash`.

**Rejected or open.** `init` has never required SQL access, and the replication protocol cannot copy a slot. Without that access
it moves the slot as before.
