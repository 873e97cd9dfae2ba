# A backup that does not name its database is accepted for another

**Found by.** The model that fixed [the marked case](bug-server-of-another-database.md), as a remainder of that fix.

**Symptom.** `record-backup shop` records a backup of `blog`, a copy of the same template.

**Cause.** Only `walbroker_timelines` tells such copies apart. Version 0.6.0 and a server without the module write no such file.

**Open.** No fix has been tried. A refusal would make every older backup unusable, and a backup without WAL has no segment to compare. The checkpoint in its `backup_label` could be looked up in the log.

**Test.** `known_issue_unmarked_backup_of_another_copy_of_the_template_is_recorded`. With the file, the command refuses.
