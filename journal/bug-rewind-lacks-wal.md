# The documented rejoin failed with PostgreSQL's default settings

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** `pg_rewind` reported `could not find previous WAL record`.

**Cause.** It reads the former primary's WAL back to the last checkpoint before the fork. The shutdown that precedes it removes those segments, because the slot is at the seal.

**Fix.** The procedure uses `pg_rewind --restore-target-wal` with `restore-wal`. Holding the slot back would retain a checkpoint interval of WAL on every primary, which the log has anyway.

**Cost.** The former primary needs a `restore_command`.

**Test.** `postgres::histories::former_primary_rejoins_although_its_shutdown_has_removed_wal` runs both procedures.
