# `ingest` exited on SQLSTATE 55000

**Found by.** A model tester, from PostgreSQL 18's behaviour. Another suspected the stopping WAL sender from reading the code.

**Symptom.** After `idle_replication_slot_timeout`, commits waited although all WAL existed.

**Cause.** That SQLSTATE was final. It means an invalidated slot, or a WAL sender that is stopping.

**Fix.** It is transient. If the connection still accepts commands, `ingest` compares the WAL without the slot, and then replaces
the slot. A second slot retains the WAL meanwhile, and lets the next connection complete an interrupted replacement. Removed WAL
is still final.

**Cost.** A few more round trips for each connection, and a second free slot during a replacement.

**Test.** `postgres::ingestion::ingest_replaces_an_invalidated_slot`, whose invalidation needs PostgreSQL 18, and
`error::tests::stopping_wal_sender_is_transient`. The stopping WAL sender was confirmed in `walsender.c`, and not reproduced.
