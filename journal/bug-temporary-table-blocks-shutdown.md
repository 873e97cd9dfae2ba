# A temporary table kept a sealed primary from shutting down

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** A fast shutdown never ended, and one backend ignored every signal.

**Cause.** An exiting backend drops its temporary tables in a transaction that waits for the synchronous standby. PostgreSQL's signal handlers do nothing by then.

**Fix.** The module makes that commit local. No client learns of it, and autovacuum removes the tables that a failover leaves.

**Cost.** None.

**Test.** `postgres::module::temporary_table_blocks_no_shutdown_without_ingest`.
