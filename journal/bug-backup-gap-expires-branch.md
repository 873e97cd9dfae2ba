# Recovering a backup that lacked one batch expired a branch's held log

- **Found by** a model tester of the catalog, in one of 32 seeds of a test that deletes batches from a backup.
- **Symptom.** A branch that had never expired, with a hold at LSN 0, began at LSN 16384 after the recovery, and its deleted parent's segments were removed.
- **Cause.** The missing batch had created the branch. A later one brought its spec without its entry in `branches`, so its log seemed to begin at its fork. `rebuild_pins` lowered
  that start to its child's, by inserting an expiry. The disks could not undo it, because a recovery keeps the higher expiry.
- **Fix.** `rebuild_pins` only lowers an existing expiry. In a complete catalog, no branch begins below a source that has not expired.
- **Cost.** None.
- **Test.** `recovery_of_a_backup_that_lacks_the_creation_of_a_branch_expires_none_of_its_log`.
