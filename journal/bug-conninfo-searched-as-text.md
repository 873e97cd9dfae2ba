# `primary_conninfo` was searched as text

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** `restore-wal` accepted a standby of `postgresql://postgres@walbroker-db-1/`, which served an unconfirmed row. `failover` refused one of `shop%40walbroker`.

**Cause.** Both looked for `@walbroker` anywhere in the string.

**Fix.** Both use one parser of libpq's two forms, and test the effective `user`. `tokio_postgres::Config` refuses keywords such as `sslrootcert`. The module calls libpq itself.

**Cost.** None.

**Test.** `conninfo::tests::only_the_effective_user_identifies_a_gateway`.
