# `failover` accepted another server with the same timeline number and record positions

**Found by.** The model that fixed the PostgreSQL commands, from the source.

**Symptom.** A server that lacked a confirmed commit was linked.

**Cause.** If the log ends with a complete segment that the server has removed, the only evidence is the `xl_prev` of its next
record.

**Fix.** A server must prove the content of that segment: with the file, with a slot that an earlier comparison has created, or with
a digest. The checkpoint that ends a correct recovery removes the file too. But PostgreSQL first restores the parent's history file
and copies it into the new one, so `restore-wal` appends digests of the server's own last segments as comments. `init` and `failover`
read them with `TIMELINE_HISTORY`. A lineage's first timeline gets the same check, because a copy of its primary has its number.

**Cost.** A correct standby whose restart point is beyond the end of such a log is refused too, and so is a server that the
`restore-wal` of 0.4.0 has recovered to a segment boundary without `wal_keep_size`. Each history file hashes up to 8 local segments.

**Rejected.** Reserving the number in the catalog: a manual promotion runs no command that may write the catalog.

**Test.** In `postgres::unlinked`: `failover_refuses_a_standby_that_has_removed_the_last_segment`,
`promoted_server_with_equal_record_positions_is_not_linked` and `recovered_server_that_has_removed_the_last_segment_is_linked`.
