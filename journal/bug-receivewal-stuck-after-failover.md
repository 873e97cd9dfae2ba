# `pg_receivewal` never followed a failover at a segment boundary

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** It repeated `could not send replication command "START_REPLICATION"` without end, if it was disconnected during the failover.

**Cause.** For a start at the switch LSN, the gateway skipped the copy mode, as PostgreSQL does. Only a standby accepts that.

**Fix.** The gateway always enters the copy mode, and ends it at once.

**Cost.** One round trip for such a start.

**Test.** `postgres::replication::receivewal_resumes_at_a_failover_on_a_segment_boundary`.
