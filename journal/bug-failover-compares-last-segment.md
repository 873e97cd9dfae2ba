# `failover` promotes a diverged standby whose last segment is equal

**Found by.** The model that fixed [the same mistake in `init` and the gateways](bug-equal-last-segment.md), as a remainder of that fix.

**Symptom.** A copy of the primary's disk runs as a primary, and becomes a standby. The failover to it succeeds, and an acknowledged row is missing.

**Cause.** The copy's WAL ends at a segment boundary, with its last record at the LSN of the log's. So it streams the later segments, and `Ancestry::verify_server` compares only the last of them.

**Partial fix.** Before the seal, `failover` compares the earlier segments that the standby still has, up to 256 MiB. Only a valid record counts as a difference, so that the padding of
a cascading standby does not. A segment that the log cannot supply ends the comparison, so that an expiry or a damaged object refuses no healthy standby.

**Cost.** A failover reads up to 256 MiB more from the standby and from the log, often from the store. That delay has not been measured.

**Open.** No comparison at the failover can be complete, because the standby destroys the evidence. A restart point removes its own segments, which the second test shows. By PostgreSQL's
design, a stream also overwrites the segment in which it starts, and `restore_command` replaces whole files. These rules were considered, and not built:

- Comparing from the last transaction, as `init` does, accepts the copy, which streams later commits too.
- Refusing each former primary refuses healthy ones, as after a switchover.
- A marker file from a primary's start until its first confirmation refuses a healthy server that crashes before the removal, or that has written nothing.
- The module could store a digest of the WAL since the last checkpoint when a former primary starts as a standby, and a gateway and `restore-wal` could compare it. This is the best lead.
  It needs a WAL parser in the module, a new file, and a rule for WAL that has expired or that lies beyond a promotion.

**Tests.** `postgres::diverged_standbys::failover_refuses_a_diverged_standby_whose_last_segment_is_equal`, and
`known_issue_failover_promotes_a_diverged_standby_that_has_removed_its_own_wal`.
