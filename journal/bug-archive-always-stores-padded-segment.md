# A standby with `archive_mode = always` archives padded segments (open)

**Found by.** A model tester of the operator's tools.

**Symptom.** The operator's own archive gets an incomplete segment, and an `archive_command` that overwrites nothing then fails
forever. walbroker's log is intact.

**Cause.** PostgreSQL marks every restored file for archiving, after `restore_command` has exited.

**Why it is not fixed.** `restore-wal` could only withhold the incomplete segment. Exit code 1 would let a promotion drop
acknowledged commits. Exit code 200 would stop a streaming standby at the moment its primary fails. Both are worse, so neither was
built. The manual lists the setting under its limits.

**Test.** `postgres::known_issues::known_issue_standby_with_archive_mode_always_archives_a_padded_segment`.
