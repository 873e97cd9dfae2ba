# A demoted primary refuses reads until a failover (partly open)

**Found by.** A model tester who checked the PostgreSQL fixes of 0.7.0.

**Symptom.** Patroni loses etcd, and restarts its leader as a standby. That server's reads fail with "cannot read" until a member is promoted. In 0.6.0 they worked.

**Cause.** The module lets a restarted server with a slot read only once walbroker has confirmed its WAL, or it replays a later timeline. Ingestion refuses a server in recovery.

**Fix.** A clean shutdown alone does not prove that a quorum has the WAL. But walbroker's WAL sender outlives the shutdown's checkpoint, and at its exit knows whether that is confirmed.
It then writes the server's timelines to `walbroker_confirmed_shutdown`. A standby whose timelines equal that file reads at once. Any other start removes the file, and a promoted server
commits only with the slot of another timeline.

**Cost.** One small file at each clean shutdown.

**Open.** After a crash, or a shutdown without a stream, the server may have a commit that no quorum has, and still refuses. `restore-wal` could pass on the committed end. That would not
help a standby of a gateway, nor one with a single unconfirmed record, which is usual after a crash under load. It was not built.

**Tests.** In `postgres::module`: `demoted_primary_reads_only_if_walbroker_has_confirmed_its_shutdown` and `known_issue_crashed_primary_refuses_reads_as_a_standby_until_a_failover`.
