# A standby replayed abandoned commits after a branch at a segment boundary

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** It applied the abandoned DELETE, and then stopped permanently.

**Cause.** The new timeline's first segment had no byte yet, so `restore-wal` reported a miss, and PostgreSQL restored the
predecessor's file.

**Fix.** The segment of a switch LSN is a file as soon as its prefix reaches that LSN, even if the prefix is empty. PostgreSQL
never returns to an older timeline than that of its last file.

**Cost.** None.

**Test.** `postgres::branches::empty_branch_at_a_segment_boundary_hides_the_abandoned_commits`.
