# `record-backup` accepted a backup that a failover had made unrecoverable

**Found by.** A model tester of PostgreSQL.

**Symptom.** A backup of the sealed primary succeeded, and was recorded and listed. Its recovery ended with `WAL ends before end of online backup`.

**Cause.** Only the backup's start was checked, and only for expiry.

**Fix.** Its start and its end must be in the history of the lineage's newest timeline, and the end must be committed. The end comes from `backup_manifest`. Tools such as
pgBackRest write none, so then the command searches the WAL for the `BACKUP_END` record that names the backup's start. A standby's backup has no such record: without a manifest only its
start is checked, which suffices for a standby that walbroker feeds, because that has only committed WAL.

**Cost.** The command needs a quorum of the timeline. Without a manifest, it reads the WAL that was written during the backup.

**Test.** `backup_that_ends_beyond_the_seal_is_refused` in `postgres`.
