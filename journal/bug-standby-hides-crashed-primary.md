# A crashed primary that restarted as a standby was `streaming`

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** Health was `ok` without a primary. After that standby's shutdown, the database was `stopped`.

**Cause.** Only `init` asked whether the server is in recovery. A standby's WAL sender streams, and ends like that of a primary.

**Fix.** Each ingestion connection refuses a server in recovery. Its slot keeps the WAL that a later promotion needs.

**Cost.** One more command for each connection.

**Test.** `postgres::ownership::crashed_primary_that_restarts_as_a_standby_is_absent_and_shows_no_rows`.
