# A standby that crashed during its promotion could not start again

**Found by.** A model tester of the clients and connectors.

**Symptom.** Restarted with `standby.signal`, as the manual says, the server failed or waited forever for its own checkpoint.

**Cause.** The crash left the new timeline's history file, and the server then wrote a checkpoint on the old timeline. As a standby, it took
that file for its target.

**Fix.** `restore-wal` renames a standby's history file that the lineage lacks, if `pg_control` has a checkpoint beyond its switch LSN.
PostgreSQL can never follow such a file.

**Cost.** The renamed file stays in `pg_wal`.

**Test.** `postgres::unlinked::standby_that_crashes_after_writing_its_history_file_can_be_promoted_again`.
