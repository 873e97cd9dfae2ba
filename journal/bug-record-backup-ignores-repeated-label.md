# `record-backup` succeeded without recording a newer backup of the same label

**Found by.** A model tester who followed the user's documents.

**Symptom.** The hold stayed at the older backup. Releasing that one left the newer without a hold, and its WAL expired.

**Cause.** `create_hold` returns an existing lower hold, and the result was ignored. After a failover, one label got two holds.

**Fix.** The command fails if the label exists anywhere in the lineage at another start, and compares the returned hold too. The document's example label is a date.

**Cost.** A job that reuses labels must release the old backup first.

**Test.** `label_of_another_backup_is_refused_also_after_a_failover` in `postgres`.
