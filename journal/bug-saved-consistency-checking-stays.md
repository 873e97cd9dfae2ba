# A temporary `wal_consistency_checking` became permanent

**Found by.** A model tester of the [start guard](bug-restart-without-module.md).

**Symptom.** `wal_consistency_checking = all` was in `postgresql.conf` for one start. After its removal and a restart, 5,000 rows still wrote 21.5 MB of WAL instead of 0.81 MB.

**Cause.** `save_start_guard` copied the effective value, whatever its source, into `postgresql.auto.conf`, which overrides `postgresql.conf`.

**Fix.** It extends only the value that `postgresql.auto.conf` itself has.

**Cost.** A value in `postgresql.conf` that lacks the guard applies only until the next reload or restart, because the saved line overrides it. One that includes the guard, as in the manual, is left alone.

**Test.** `postgres::module::consistency_checking_ends_with_its_removal_from_the_configuration`.
