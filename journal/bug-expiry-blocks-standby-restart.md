# After an expiry, a standby with `restore-wal` cannot start again

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** Each start ends with exit code 200 of `restore-wal`, although `pg_wal` has every segment since the restart point.

**Cause.** PostgreSQL asks `restore_command` before it reads `pg_wal`, and `read_segment` treats an expired segment as fatal.

**Open.** Returning the server's own file was suggested, and is unsafe alone: an incomplete file would end a recovery early without an error. The file must also be shown to be complete.

**Test.** `known_issue_standby_cannot_restart_after_the_expiry_of_its_restart_point`. Without the expiry, the standby starts.
