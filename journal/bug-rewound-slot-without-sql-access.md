# A crash undoes the slot position that `init` set without SQL access

**Found by.** The model that fixed the PostgreSQL commands, from the source.

**Symptom.** After the crash the slot is beyond the new timeline's start, so the server can remove WAL that `ingest` needs. No
confirmed commit is lost.

**Cause.** PostgreSQL saves a moved slot only at a checkpoint. Copying a slot saves it at once, but needs SQL.

**Fix.** After moving a permanent slot back, the command sends `BASE_BACKUP (CHECKPOINT 'fast')`, which any replication role may.
It disconnects at the first result, which follows the checkpoint.

**Cost.** One immediate checkpoint, and an aborted backup in the server's log.

**Test.** `postgres::slots::init_rewinds_the_slot_for_a_role_that_may_only_replicate`.
