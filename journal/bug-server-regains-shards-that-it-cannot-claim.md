# A page server regained and lost its shards in a loop

- **Found by** a model developer, by reading. Reproduced with processes.
- **Symptom.** The store denies one server's PUTs of manifests. Its peer replaced it, it took its shards back at once, and so on.
  Nothing of those shards is trimmed while it owns them.
- **Cause.** Its store probes pass, and a server without shards has no failing claim, so it counted as recovered.
- **Fix.** A server that loses shards while its claims or checkpoints fail takes none from a working owner for 1 min. Each further loss
  doubles that, up to 1 h. Failovers, drains and exits ignore the delay. Failing store probes cancel it, because they also show the recovery.
- **Cost.** The server still tries, and each attempt holds back trimming until its replacement. After a repair it may own no shard for up
  to 1 h, unless it is restarted. A probe under each shard's prefixes would need no attempt, but would put foreign keys into the
  listings of version 0.4.0. It was not tried.
- **Tests.** `server_that_cannot_claim_does_not_take_its_shards_back_at_once`,
  `server_that_cannot_claim_takes_its_shards_back_with_exponential_backoff`. `return_backoff_delays_no_failover` guards the exception.
