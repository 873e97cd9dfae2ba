# Histories lacked the timelines before `init`, so `pg_rewind` failed (partly open)

**Found by.** A model tester of the clients and connectors.

**Symptom.** `could not find common ancestor of the source and target cluster's timelines`.

**Cause.** `restore-wal` built history files from the links alone, and the manual's base backup omitted the server's own file.

**Fix.** `restore-wal` keeps the earlier entries of the server's own history files. The manual's backup uses `--wal-method stream`, which
includes that file.

**Open.** A backup with `--wal-method none` has no such file, and the catalog keeps no link of a timeline that is not live. A fix must store
the history at `init`, in a format that nodes of 0.4.0 accept, and was not built.

**Test.** `postgres::histories::history_keeps_the_timelines_before_the_lineage`. The remainder is
`known_issue_rewind_fails_after_a_backup_without_the_history_file`.
