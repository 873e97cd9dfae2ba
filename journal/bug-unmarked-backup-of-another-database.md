# A backup that does not name its database is accepted for another

**Found by.** The model that fixed [the marked case](bug-server-of-another-database.md), as a remainder of that fix.

**Symptom.** `record-backup shop` records a backup of `blog`, a copy of the same template.

**Cause.** Only `walbroker_timelines` tells such copies apart. Version 0.6.0 and a server without the module write no such file.

**Fix.** For a backup without that file, `record-backup` compares the checkpoint in its `pg_control` with the log's record at the same LSN: the redo LSN, the next transaction
and object ids, and the time. Refusing each such backup would have made the older ones unusable.

**Cost.** One more read of the log, often from the store.

**A label alone.** It has only LSNs, which two copies can share, so it is refused. A tar backup needs one more extracted file. Without `pg_control`, the list of timelines was not checked either.

**What remains.** Two copies pass for each other if they write a checkpoint at the same LSN, with the same ids, in the same second.

**Tests.** `postgres::ownership::unmarked_backup_is_recorded_only_for_its_own_database` and `backup_label_is_recorded_only_beside_the_timelines_of_its_database`.
