# A backup that does not name its database is accepted for another

**Found by.** The model that fixed [the marked case](bug-server-of-another-database.md), as a remainder of that fix.

**Symptom.** `record-backup shop` records a backup of `blog`, a copy of the same template.

**Cause.** Only `walbroker_timelines` tells such copies apart. Version 0.6.0 and a server without the module write no such file.

**Fix.** For a backup without that file, `record-backup` compares the checkpoint in its `pg_control` with the log's record at the same LSN: the redo LSN, the next transaction
and object ids, and the time. Refusing each such backup would have made the older ones unusable.

**Cost.** One more read of the log, often from the store.

**What remains.** A directory with only a `backup_label` has nothing to compare. Two copies also pass for each other if they write a checkpoint at the same LSN, with the same ids, in the same second.

**Tests.** `postgres::ownership::unmarked_backup_is_recorded_only_for_its_own_database` and `known_issue_backup_label_of_another_copy_of_the_template_is_recorded`.
