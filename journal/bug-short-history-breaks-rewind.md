# Histories lacked the timelines before `init`, so `pg_rewind` failed (partly open)

**Found by.** A model tester of the clients and connectors.

**Symptom.** `could not find common ancestor of the source and target cluster's timelines`.

**Cause.** `restore-wal` built history files from the links alone, and the manual's base backup omitted the server's own file.

**Fix.** `restore-wal` keeps the earlier entries of the server's own history files. The manual's backup uses `--wal-method stream`, which
includes that file. For backups without WAL, `init` makes the server copy its history to the data directory, where `restore-wal` reads it.

**Cost.** One SQL session and one small file, for an unlinked `init` on a server that was once promoted.

**Second fix.** A role that may only replicate cannot write that file, and a lineage of 0.4.0 has none. So the module writes it too, at each replication connection, for each timeline whose slot the server has.
`restore-wal` reads the file of any timeline of the history.

**Open.** A server without the module, and with such a role or lineage. The catalog keeps no link of a timeline that is not live. Storing the history there needs a new format, and was not built.

**Tests.** `history_keeps_the_timelines_before_the_lineage`, `rewind_succeeds_after_a_backup_without_wal` and `module_saves_the_history_that_init_may_not_write` in `postgres::histories`.
The remainder is `known_issue_rewind_lacks_the_history_file_without_the_module`.
