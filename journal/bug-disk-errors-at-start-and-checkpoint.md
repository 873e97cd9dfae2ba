# EIO, EDQUOT and ENOSPC on three paths

Leads of model testers, from reading.

**Symptom.** An unreadable `registration.json` or `store-history`, or a full quota, failed every start. A checkpoint that ran out
of space left run files, and each retry added more.

**Cause.** Only a missing or malformed file counted as corrupt, and only ENOSPC as full. A run has two outputs, and the first was
no longer removed when the second failed.

**Fix.** EIO counts as corruption, and EDQUOT as a full disk. Both outputs are synced before either is kept.

**Cost.** None.

**Staging files.** Those of a killed writer stayed in a directory store. The hourly sweep now walks the store and removes those
over 15 minutes old, as `full_sweep_removes_only_old_staging_files` shows.

**Tests.** `unreadable_file_counts_as_corrupt`, `checkpoint_that_fills_the_file_system_leaves_no_run_file`. EDQUOT and
`store-history` have no test.
