# A password with over 100,000 SCRAM iterations is refused

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** Commits wait from the gateway's next login on, with `SCRAM iteration count exceeds the maximum allowed`. libpq accepts the password.

**Cause.** The crate `postgres-protocol` has that fixed limit.

**Fix.** `scram.rs` computes the exchange with `aws-lc-rs`, outside the thread that ingests other databases. It accepts 10,000,000 iterations, and names `scram_iterations` beyond that,
because a server could otherwise occupy a core for minutes.

**Cost.** About 100 lines that a library had. The one in `pgwire` comes only with its whole client.

**Tests.** `postgres::logins::password_with_200_000_scram_iterations_is_accepted`, and `scram::tests`, which compares each message with that of `postgres-protocol`.
