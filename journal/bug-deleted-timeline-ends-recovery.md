# `restore-wal` reported the end of the log for a deleted or unrelated timeline

**Found by.** A model tester of the PostgreSQL commands, from reading the code.

**Symptom.** A request for a deleted timeline's segment had exit code 1 if any later timeline began at or before it. A recovery
into the deleted timeline would end early, without an error.

**Cause.** That answer is meant for a server that has just missed the same segment on the later timeline. Nothing checked that
this was its target.

**Fix.** Exit code 1 requires the later timeline's history file in the server's `pg_wal`, and a segment after that of the switch.

**Cost.** None.

**Test.** `postgres::branches::segment_of_a_deleted_timeline_is_not_the_end_of_the_log`.
