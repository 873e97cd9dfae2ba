# PostgreSQL reports a cancelled commit as a success

**Found by.** A model that listed the known bugs from the documents.

**Symptom.** The client gets a warning and a success, and a recovery lacks the transaction.

**Cause.** PostgreSQL commits locally before it waits for a synchronous standby, and cannot roll back afterwards.

**Why no fix is possible.** The test shows it while no `ingest` runs. walbroker receives and sends nothing in that run, whether or
not the commit happens, so none of its behaviour can change the answer. PostgreSQL's `SyncRepWaitForLSN` ends the wait with a warning for every
cancel request, whatever the settings. Only a server extension or a proxy in front of the clients could withhold that success.

**Test.** `postgres::known_issues::known_issue_cancelled_commit_succeeds_and_is_lost`.

**Since 0.6.0.** [The module](postgresql-module.md) ends this, and its tests replace those above.
