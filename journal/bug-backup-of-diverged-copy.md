# `record-backup` accepted the backup of a copy of the primary

**Found by.** A model tester of the connectors.

**Symptom.** A snapshot of the primary's disk ran as a second server. Its base backup was recorded and listed, but did not recover.

**Cause.** The copy lists the original's timelines. The checkpoint was compared with the log only for a backup without that list.

**Fix.** It is compared whenever the directory has `global/pg_control`, which the manual tells users to extract.

**Cost.** One read of the log, often from the store.

**Test.** `postgres::backups::backup_of_a_copy_of_the_primary_is_refused`.
