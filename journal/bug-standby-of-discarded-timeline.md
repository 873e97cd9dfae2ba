# A standby that named a discarded timeline never connected again

**Found by.** A model tester of the clients.

**Symptom.** After a failover and `timeline delete --discard-predecessor`, a standby with `user=TIMELINE@walbroker` got `database does not exist` at its next connection.

**Cause.** The gateway required that very timeline to be live. `restore-wal` accepts a deleted one as the name of its lineage.

**Fix.** The gateway continues with the lineage's later timelines, and checks the tenant of the first.

**Cost.** None.

**Test.** `postgres::replication::discarded_timeline_still_names_its_database`.
