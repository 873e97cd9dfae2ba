# A failover to a former primary left its old slot

**Found by.** A model tester of the clients and connectors.

**Symptom.** After a switchover and a switchback, the primary's `pg_wal` grew without bound.

**Cause.** The link dropped only the slots of failovers, not the one through which the server had streamed an earlier timeline.

**Fix.** Once every ancestor is sealed, `failover` and `init` drop the slot of each timeline in the server's history. No command connects to
a former primary while it is a standby, so the manual names that slot.

**Cost.** Two queries for each ancestor.

**Test.** `postgres::slots::failover_to_a_former_primary_drops_its_old_slot`. The remainder is
`known_issue_former_primary_keeps_its_slot_as_a_standby`.
