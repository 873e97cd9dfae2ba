# A crash undoes the slot position that `init` set without SQL access

**Found by.** The model that fixed the PostgreSQL commands, from the source.

**Symptom.** After the crash the slot is beyond the new timeline's start, so the server can remove WAL that `ingest` needs. No
confirmed commit is lost.

**Cause.** PostgreSQL saves a moved slot only at a checkpoint. Copying a slot saves it at once, but needs SQL.

**Fix.** None: open. A physical replication connection can request no checkpoint except with a base backup, and a refusal would
break a role that version 0.4.0 documents. Run `CHECKPOINT` after `init`, or grant access to the database `postgres`.

**Test.** `known_issue_crash_undoes_the_slot_position_of_a_role_without_sql_access`.
