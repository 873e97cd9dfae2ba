# A standby with `archive_mode = always` archives padded segments

**Found by.** A model tester of the operator's tools.

**Symptom.** The operator's own archive gets an incomplete segment, and an `archive_command` that overwrites nothing then fails
forever. walbroker's log is intact.

**Cause.** PostgreSQL marks every restored file for archiving, after `restore_command` has exited.

**Fix.** After a miss, PostgreSQL opens the same name in `pg_wal`, and does not mark that file. So with this setting `restore-wal`
syncs the padded segment there, and exits with 10, which PostgreSQL treats as a miss. Replay and promotion still see every commit. It writes in place, because a WAL
sender keeps the file open. A segment with a switch record counts as complete, and a complete segment or history file is returned for archiving only once.
The setting comes from `postgres -C`, once per start of the server.

**Cost.** With this setting, nothing wakes the standby's WAL senders for an incomplete segment, so a cascading standby without its own
`restore_command` can lag by its `wal_receiver_status_interval`. With any setting, a poll that finds new WAL parses the segment's record headers.

**Rejected.** Exit code 1 alone would let a promotion drop acknowledged commits. Exit code 200 would stop a streaming standby at the
moment its primary fails. The first fix exited with 1 after writing the file, which broke the promise that 1 means the end of the log.

**Test.** The four in `postgres::archiving`.
