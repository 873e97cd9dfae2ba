# A restored bucket ended a recovery early

**Found by.** A model tester of the operator's tools.

**Symptom.** With `--store` and a writer certificate, recovery ended normally without the commits after a failover.

**Cause.** Only an administrator receives the nodes' catalog. For others, the bucket alone said that no successor existed.

**Fix.** A successor needs a seal. At the end of a sealed log, `restore-wal` asks that timeline's nodes for the next id, and exits
with 200 if only they know it.

**Cost.** Each poll with `--store` asks a quorum for its states. At the end of a sealed log, a node must reach its store too.

**Test.** `postgres::branches::store_from_before_a_failover_does_not_end_the_log`.
