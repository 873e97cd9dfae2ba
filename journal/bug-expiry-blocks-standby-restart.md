# After an expiry, a standby with `restore-wal` cannot start again

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** Each start ends with exit code 200 of `restore-wal`, although `pg_wal` has every segment since the restart point.

**Cause.** PostgreSQL asks `restore_command` before it reads `pg_wal`, and `read_segment` treats an expired segment as fatal.

**Fix.** `restore-wal` returns a standby's own file if its segment has expired, or precedes the live successor of a deleted timeline, and the standby has begun the next segment.
So a chain of own files leads to one that the log has, which is compared. Returning any own file was suggested, and is unsafe: an incomplete one would end a recovery early
without an error. A recovery without `standby.signal` still fails.

**Cost.** Two files are read for each such segment.

**Tests.** In `postgres::expiry`: `standby_restarts_after_the_expiry_of_its_restart_point`, which first hides the next file, and `standby_restarts_after_the_deletion_of_the_timeline_of_its_restart_point`.
