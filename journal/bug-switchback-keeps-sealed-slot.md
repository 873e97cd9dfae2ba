# A failover to a former primary left its old slot (partly open)

**Found by.** A model tester of the clients and connectors.

**Symptom.** After a switchover and a switchback, the primary's `pg_wal` grew without bound.

**Cause.** The link dropped only the slots of failovers, not the one through which the server had streamed an earlier timeline.

**Fix.** Once every ancestor is sealed, `failover` and `init` drop the slot of each timeline in the server's history. No command connects to
a former primary while it is a standby. So `restore-wal` removes the directories of the linked ancestors' slots when a starting standby asks
for a history file, which is before PostgreSQL loads its slots.

**Cost.** Two queries for each ancestor.

**Open.** A loaded slot can be dropped only through a connection, for which `restore-wal` has no credentials. So a standby that starts before
the link keeps the slot until a restart, and one without `restore-wal` keeps it for good. It also survives a start without `global/pg_internal.init`,
the evidence that the slots are not loaded: PostgreSQL removes it at each start and after some catalog changes, until the next session.

**Test.** `failover_to_a_former_primary_drops_its_old_slot` and `former_primary_loses_its_slot_when_it_starts_as_a_standby` in
`postgres::slots`. The remainder is `known_issue_former_primary_keeps_its_slot_as_a_standby`.
