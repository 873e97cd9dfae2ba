# A commit with `synchronous_commit = remote_apply` never returned

**Found by.** A model tester who reproduced the known bugs.

**Symptom.** It waited forever, also if a real standby had applied it.

**Cause.** `ingest` reported no apply position.

**Fix.** It reports the commit LSN, from which on every read of the timeline returns the record. With `2 (walbroker, STANDBY)`,
PostgreSQL waits for the lower position, so the commit is durable and visible on that standby.

**Cost.** With walbroker as the only synchronous standby, `remote_apply` equals `on`. As always, it says nothing about a standby
that the setting does not name.

**Test.** `postgres::ingestion::commit_with_remote_apply_returns`.
