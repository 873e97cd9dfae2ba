# A demoted primary refuses reads until a failover (open)

**Found by.** A model tester who checked the PostgreSQL fixes of 0.7.0.

**Symptom.** Patroni loses etcd, and restarts its leader as a standby. That server's reads fail with "cannot read" until a member is promoted. In 0.6.0 they worked.

**Cause.** The module lets a restarted server with a slot read only once walbroker has confirmed its WAL, or it replays a later timeline. Ingestion refuses a server in recovery.

**Why it is open.** A clean shutdown does not prove that a quorum has the WAL, so allowing those reads could show rows that a failover abandons.
`restore-wal` or a gateway would have to tell the module the committed end.

**Test.** `known_issue_demoted_primary_refuses_reads_until_a_failover` in `postgres`.
