# A commit in single-user mode waited forever

**Found by.** A model tester who checked the PostgreSQL fixes of 0.7.0.

**Symptom.** `postgres --single` hung at its first writing transaction, on any server that had started once with the module.

**Cause.** The module had begun to save `synchronous_standby_names`, and left it in force in single-user mode. Since the minor releases of May 2025, PostgreSQL
waits for that standby there. The test of that mode missed it, because it also has `synchronous_commit = off`.

**Fix.** In single-user mode and under `pg_upgrade`, the module overrides the setting with an empty one.

**Cost.** None. After the next start, reads wait until walbroker has that WAL.

**Test.** `synchronous_commit_in_single_user_mode_does_not_wait` in `postgres`.
