# An unreadable sector in a run was never repaired

Found by a model tester of replication.

**Symptom.** With EIO on one sector, no repair succeeded, and the node could reopen its disk as unverified every 11 s without end.

**Cause.** The repair copies the file's other live bytes with a read-ahead that covered the sector again. The damaged start blamed
every block of its own window, and so truncated intact bytes too.

**Fix.** That of [the hidden log tail](bug-unreadable-sector-hides-log-tail.md), at the same cost.

**Tests.** `unreadable_sector_of_a_run_is_repaired`, `damaged_start_truncates_only_at_the_unreadable_block`.
