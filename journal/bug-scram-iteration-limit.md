# A password with over 100,000 SCRAM iterations is refused

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** Commits wait from the gateway's next login on, with `SCRAM iteration count exceeds the maximum allowed`. libpq accepts the password.

**Cause.** The crate `postgres-protocol` has that fixed limit.

**Open.** No fix has been tried. It needs another SCRAM client, which must derive the key outside the thread that ingests other databases.

**Test.** `known_issue_password_with_200_000_scram_iterations_is_refused`. With 4,096 iterations, `ingest` streams.
