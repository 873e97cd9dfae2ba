# `postgres list` showed a backup that a point-in-time recovery had abandoned

**Found by.** A model tester who followed the user's documents.

**Symptom.** After `init --branch`, a backup from after the recovery's target was listed, and did not recover. One on a timeline that the branch had left was not listed at all, but kept its hold.

**Cause.** The listing took every hold of each ancestor, without the switch LSNs.

**Fix.** A backup is listed if it starts below the LSN at which the history leaves its timeline. Every other one of the lineage is in `abandoned_backups`. A hold does not show where
its backup ends, so `init --branch` searches for the end of each earlier backup, and refuses until one that spans the target is released. Options that were dropped: a second hold for the end
halves the number of backups, and a search in each listing wakes replicas.

**Cost.** `init --branch` reads the WAL that was written during each recorded backup. For a standby's backup, which has no end record, it reads all later WAL of that timeline, and cannot
tell whether the backup spans the target.

**Test.** `point_in_time_recovery_leaves_only_recoverable_backups_listed` in `postgres`.
