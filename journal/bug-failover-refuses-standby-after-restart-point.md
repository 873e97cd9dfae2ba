# `failover` refuses a standby that has removed the timeline's last segment (open)

**Found by.** A model tester of the failover fixes. Version 0.4.0 accepted that standby.

**Symptom.** The timeline ends at a segment boundary, `ingest` stops before the primary, and a streaming standby makes a restart point beyond
that end. `failover` then fails before the seal, at each repetition. No data is lost.

**Cause.** The restart point removes the last segment that the standby shares with the timeline, and a standby has no digest of it.

**Why the refusal stays.** Only the position of the last record remains, which a standby of a diverged server can share. Version 0.4.0
accepted that as evidence, and so linked servers that lacked confirmed commits, which is worse. A fix must record a digest of a streamed
segment before PostgreSQL removes it, while no walbroker command runs on that server. None was built.

**Test.** `known_issue_failover_refuses_a_healthy_standby_after_a_restart_point`.
