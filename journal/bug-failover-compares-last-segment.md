# `failover` promotes a diverged standby whose last segment is equal

**Found by.** The model that fixed [the same mistake in `init` and the gateways](bug-equal-last-segment.md), as a remainder of that fix.

**Symptom.** A copy of the primary's disk runs as a primary, and becomes a standby. The failover to it succeeds, and an acknowledged row is missing.

**Cause.** The copy's WAL ends at a segment boundary, with its last record at the LSN of the log's. So it streams the later segments, and `Ancestry::verify_server` compares only the last of them.

**Partial fix.** Before the seal, `failover` compares the earlier segments that the standby still has, up to 256 MiB. Only a valid record counts as a difference, so that the padding of
a cascading standby does not. A segment that the log cannot supply ends the comparison, so that an expiry or a damaged object refuses no healthy standby.

**Cost.** A failover reads up to 256 MiB more from the standby and from the log, often from the store. That delay has not been measured.

**The evidence can vanish.** No comparison of the standby's WAL can be complete, because the standby destroys the evidence. A restart point removes its own segments, which the second test sets up. By PostgreSQL's
design, a stream also overwrites the segment in which it starts, and `restore_command` replaces whole files. These rules were considered, and not built:

- Comparing from the last transaction, as `init` does, accepts the copy, which streams later commits too.
- Refusing each former primary refuses healthy ones, as after a switchover.
- A marker file from a primary's start until its first confirmation refuses a healthy server that crashes before the removal, or that has written nothing.
- The module could store a digest of the WAL since the last checkpoint when a former primary starts as a standby, and a gateway and `restore-wal` could compare it.
  It needs a WAL parser in the module, a new file, and a rule for WAL that has expired or that lies beyond a promotion.

**Second fix.** The first transaction after each start of a database's primary writes a no-op record with a random nonce, and names it in a file. `failover` requires the log to have that record.
A healthy standby has the file of its source, whose record the log has. A copy that has run as a primary has one of its own, whatever WAL it has removed since. That needs no parser and eight bytes of log.

**Its cost.** One record and three syncs for each start. A former primary that starts as a primary again, accepts a connection and then crashes now needs `pg_rewind`, as it did after a clean stop.
The failover reads one more block, and waits up to 3 s for it in a store outage.

**Third fix.** The copy was still promoted if the log at its start had expired, or in a store outage. Refusing then would have refused every standby of a primary that has run for longer than its retention.
So the primary marks the file once ingestion has confirmed the record, which never happens on a copy. If the log cannot supply the record, `failover` requires that mark.

At first only a transaction marked the file, so a model tester's idle primary stayed unmarked through a clean shutdown, and was later refused. The exit of walbroker's WAL sender now marks it too:
`shutdown_of_an_idle_primary_marks_its_start_record`.

**Its cost.** Two more syncs for each start. A standby from a backup that was taken between a start and its first stream is refused while that WAL is unreadable, as is a primary that crashed in that interval.

**Open.** A copy that ran with the module of 0.6.0, or with none, has written no record. Once it has removed its own WAL, only its pages differ from a healthy standby's, and the log has no pages to compare.
Refusing every standby without a record would refuse all those of a primary that has not restarted since `init` or the upgrade.

**Tests.** `postgres::diverged_standbys::`: `failover_refuses_a_diverged_standby_whose_last_segment_is_equal`, `failover_refuses_a_diverged_standby_that_has_removed_its_own_wal`,
`failover_refuses_a_diverged_standby_whose_start_record_is_unreadable`, `failover_accepts_a_confirmed_start_record_that_is_unreadable`,
`failover_accepts_the_start_record_of_a_restarted_primary` and `known_issue_failover_promotes_a_diverged_standby_without_a_start_record`.
