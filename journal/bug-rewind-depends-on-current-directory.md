# `pg_rewind --restore-target-wal` failed in the data directory

**Found by.** A model tester who checked the PostgreSQL fixes of 0.7.0.

**Symptom.** On PostgreSQL 18, the documented rejoin failed with "could not remove file" if it ran inside `PGDATA`, after it had begun to change the target.
In a directory that its user could not enter, it failed with "Permission denied".

**Cause.** `restore-wal` took its current directory for that of a running server, and started its prefetching process there. `pg_rewind` changes no directory.

**Fix.** Only `pg_rewind` restores to `pg_wal/NAME`. For that output path the command ignores its current directory, and uses no file of a server.

**Cost.** None.

**Test.** `restore_for_a_rewind_prefetches_nothing_into_its_target` in `postgres`.
