# `failover` accepted another server with the same timeline number and record positions

**Found by.** The model that fixed the PostgreSQL commands, from the source.

**Symptom.** A server that lacked a confirmed commit was linked.

**Cause.** If the log ends with a complete segment that the server has removed, the only evidence is the `xl_prev` of its next
record.

**Fix.** Partial. On a linked timeline, `failover` refuses a standby without that segment, as it does if the segment is
incomplete. It stays open for a server that is already promoted: the checkpoint that ends a correct recovery removes that segment
too, so a refusal would leave no server that can be linked. A complete fix must reserve the timeline number in the catalog before
a promotion, and was not attempted.

**Cost.** A correct standby whose restart point is beyond the end of such a log is refused too. Recover a base backup instead.

**Test.** `postgres::unlinked::failover_refuses_a_standby_that_has_removed_the_last_segment`. The remainder is
`known_issue_failover_accepts_another_server_with_equal_record_positions`.
