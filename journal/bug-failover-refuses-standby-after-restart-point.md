# `failover` refuses a standby that has removed the timeline's last segment (partly open)

**Found by.** A model tester of the failover fixes. Version 0.4.0 accepted that standby.

**Symptom.** The timeline ends at a segment boundary, `ingest` stops before the primary, and a streaming standby makes a restart point beyond
that end. `failover` then fails before the seal, at each repetition. No data is lost.

**Cause.** The restart point removes the last segment that the standby shares with the timeline, and a standby has no digest of it.

**Fix.** `failover` accepts two more proofs, beside the position of the last record:

- `pg_last_xact_replay_timestamp()` equals, to the microsecond, the time of the timeline's last transaction. That transaction must follow the
  timeline's switch LSN, and lie within 8 segments of its end.
- The timeline has no WAL of its own yet, and the standby has the first record of the server that its link names. The link verified that server.

**Cost.** Up to 8 segments are read for each comparison. The first proof covers every transaction, but not the records after the last one: a
standby of a copy that was taken after it, has committed nothing, and has equal record positions is accepted.

**Why the rest stays.** After a restart or a later transaction, the standby's WAL and control file have only the position of the last record,
which a standby of a diverged server can share. Version 0.4.0 accepted that, and so linked servers that lacked confirmed commits. No walbroker
command runs on a streaming standby before PostgreSQL removes the segment, so nothing can record its digest.

The same holds if the timeline's last transaction is only prepared: a standby reports no time for a `PREPARE`, and an earlier commit's time would
not cover it. A standby that has also removed the segment after the timeline's end cannot supply the start of the successor, whatever the evidence.

**Attempt.** Accepting every standby that has replayed some transaction since its start let both healthy standbys below fail over. It also promoted
the one in `failover_refuses_a_standby_whose_last_commit_is_not_the_last_of_the_timeline`, which lacks a confirmed commit, so it was undone.

**Test.** In `postgres::restart_points`, three tests fail without the fix, and three show a necessary refusal. The remainder is
`known_issue_failover_refuses_a_healthy_standby_after_a_restart_point` and `known_issue_failover_refuses_a_healthy_standby_after_a_prepare`.
