# `failover` ran the functions of a database's owner as a superuser

**Found by.** A model tester of the PostgreSQL integration, by reading.

**Symptom.** After `ALTER DATABASE ... SET search_path = public, pg_catalog`, `failover` called the owner's `pg_is_in_recovery`.

**Cause.** Its queries name functions, views and operators without a schema.

**Fix.** Every SQL session sets `search_path` in its startup message, which overrides the settings of databases and roles. Qualifying each name would miss operators and later queries.

**Cost.** None.

**Test.** `postgres::ownership::failover_calls_no_function_of_the_database_owner`.
