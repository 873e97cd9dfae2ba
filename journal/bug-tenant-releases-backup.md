# A tenant's writer could release the administrator's recorded backup

**Found by.** A model tester of PostgreSQL.

**Symptom.** `timeline hold release TIMELINE backup-monday` succeeded with `writer-7`, and the next expiry deleted the backup's WAL.

**Cause.** A recorded backup is an ordinary hold, and a writer may change every hold of its timelines.

**Fix.** On a PostgreSQL timeline, the gateway lets only `admin` create, advance or release a hold whose name begins with `backup-`. No holds are reserved: a tenant that takes all 16
makes `record-backup` fail with a clear error, and the administrator can release them.

**Cost.** None.

**Test.** `tenant_changes_its_own_holds_and_no_recorded_backup` in `postgres`.
