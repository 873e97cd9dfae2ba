# A restarted primary acknowledged repeated DDL that no quorum had

**Found by.** A model tester of the connectors.

**Symptom.** The primary crashed while a `CREATE INDEX` waited for its commit. After the restart, the repetition with `IF NOT EXISTS` succeeded without a gateway, and a failover lost the index.
A repeated `COMMIT PREPARED` answered that its transaction did not exist.

**Cause.** Only queries [waited for the confirmation of a start](bug-unconfirmed-rows-on-primary.md). A utility statement reads the catalog caches, and one that finds its effect writes nothing, so its commit did not wait either.

**Fix.** DDL, `COMMIT PREPARED`, `ROLLBACK PREPARED` and the `to_reg` functions wait like a query. `ALTER SYSTEM` does not, because `init` and cluster managers need it first.

**Cost.** One system call for each such statement.

**Test.** `postgres::module::restarted_primary_shows_no_transaction_until_a_quorum_has_it`.
