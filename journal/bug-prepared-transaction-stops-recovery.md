# An open prepared transaction stopped every recovery at a promotion

**Found by.** A model tester of the clients and connectors.

**Symptom.** A server with `hot_standby = on` failed at each start with `requested WAL segment ... has already been removed`, if a
recovery had created the next timeline in the segment of a `PREPARE TRANSACTION`.

**Cause.** PostgreSQL restores the segment of a switch only from the new timeline. While it replays the checkpoint that starts that
timeline, it reads the prepared transactions from the old timeline's file. Any archive shows this.

**Fix.** With that segment, `restore-wal` also writes each ancestor's part of it to `pg_wal`, unless the server has it. The file is
marked as archived, because it is incomplete. If the server's own file has another primary's records, the command exits with 200.

**Cost.** One more segment file for each promotion, until a restart point removes it.

**Test.** `postgres::promotions::recovery_follows_promotions_with_a_prepared_transaction`.
