# `failover` relied on an invalidated slot of an earlier attempt

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands, from the source.

**Symptom.** On PostgreSQL 18, it sealed and promoted although no slot retained the WAL for the link.

**Cause.** A slot that `idle_replication_slot_timeout` has invalidated still reports its `restart_lsn`.

**Fix.** Before the seal, `failover` drops its slot if `wal_status` is `lost`, and creates it again.

**Cost.** One query.

**Test.** `postgres::slots::failover_retains_wal_despite_the_idle_slot_of_an_earlier_attempt`, which reaches the invalidation only
on PostgreSQL 18.
