# A failover to a former primary left its old slot

**Found by.** A model tester of the clients and connectors.

**Symptom.** After a switchover and a switchback, the primary's `pg_wal` grew without bound.

**Cause.** The link dropped only the slots of failovers, not the one through which the server had streamed an earlier timeline.

**Fix.** Once every ancestor is sealed, `failover` and `init` drop the slot of each timeline in the server's history. No command connects to
a former primary while it is a standby, so the manual names that slot.

**Cost.** Two queries for each ancestor.

**Undone.** In 432a478, `restore-wal` renamed the slot's directory while the former primary started as a standby, before PostgreSQL loads its
slots. A model tester of that change showed that it also hits a diverged server, whose start then fails. Without the slot, the crash recovery of
`pg_rewind` recycled WAL that it needs, and the server needed a new base backup. The change also depended on the undocumented order of PostgreSQL's
start-up. A loaded slot can be dropped only through a connection, for which `restore-wal` has no credentials.

**Test.** `postgres::slots::failover_to_a_former_primary_drops_its_old_slot`. The remainder is
`known_issue_former_primary_keeps_its_slot_as_a_standby`.
