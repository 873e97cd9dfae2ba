# A backup's snapshot of the lost history outlived the recovery

- **Found by** a model tester of the catalog, by reading.
- **Symptom.** A backup has a snapshot beyond its batches and beyond every disk. After the recovery, a process that finds no hint loads that snapshot, and has the lost history's catalog.
- **Cause.** The recovery used the snapshot's version again, or stayed below it, and `load_latest_snapshot` compared no snapshot with the chain.
- **Fix.** A recovery extends the chain beyond every stored snapshot. Without a usable hint, a reader skips a snapshot at whose version the chain has another batch. Nothing is deleted.
- **Cost.** One listing in a recovery, and one read for each snapshot that is loaded without the hint.
- **Test.** `snapshot_beyond_the_batches_of_a_backup_is_not_loaded_after_its_recovery`.
