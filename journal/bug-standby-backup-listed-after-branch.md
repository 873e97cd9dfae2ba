# The backup of a standby stayed listed after a recovery to an earlier point

**Found by.** A model tester of the connectors.

**Symptom.** After `init --branch`, `postgres list` showed a backup as recoverable that had pages from beyond the recovery's target.

**Cause.** A standby's backup starts at its last restart point, which can be minutes old. `init --branch` looked for the record that ends a backup, and a standby writes none.

**Fix.** `record-backup` keeps that end in a second hold, `end-of-LABEL`. It takes it from the manifest, or else from `minRecoveryPoint`. Refusing every backup without an end record was rejected:
the operator would have to release the very backup that the recovery has used.

**Wrong guess.** The end's hold first came second, so a failure in between listed the backup without it, as a model tester showed with 15 holds. It now comes first: `backup_of_a_standby_gets_both_holds_or_none`.

**Cost.** Such a backup uses two of a timeline's 16 holds. One that 0.6.0 has recorded gets its second hold only if `record-backup` is repeated.

**Test.** `postgres::backups::branch_is_refused_before_the_end_of_a_backup_of_a_standby`.
