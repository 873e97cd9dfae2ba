# A primary showed a transaction that no quorum had

**Found by.** A model that listed the known bugs from the documents.

**Symptom.** After `pg_terminate_backend`, a shutdown or a crash during a commit's wait, other sessions read its rows. A failover could then drop them.

**Cause.** PostgreSQL commits locally before it waits. Only the waiting backend hides the transaction. [The earlier argument](postgresql-module.md#what-remains) that no fix exists
assumed that a restarted primary must answer every read.

**Fix.** There are two rules.

1. SIGTERM during a commit closes the client's socket, and takes effect after the commit. Only the postmaster's signal in a shutdown ends the wait.
2. After a start with an ingestion slot, statements that read a database wait until walbroker has confirmed the WAL of that start. They fail at once after a shutdown has ended
   a wait, or the postmaster has died, which also ends each wait.

| Option | Verdict |
|---|---|
| A termination raises an LSN for which later reads wait | A statement that already waits for the transaction's lock passes that check, and reports a duplicate key. One termination in an outage would also stop every read. |
| Every statement waits after a start | Patroni, `init` and `failover` query the server before any stream. So system views and shared catalogs are exempt. |
| Only after a crash | A fast shutdown ends waits too, and the next start can be clean again. |
| Every server waits, also without a slot | A recovered base backup must answer reads, and has only committed WAL. |

**Cost.** A restarted primary answers no read of a table until walbroker streams, so not in an outage. A terminated backend keeps its connection slot until then. Each writing
transaction has two more system calls, and each statement on a table one.

**Roles and databases.** Shared catalogs were first exempt as a whole, so `pg_roles` and `pg_database` showed such a transaction. They now wait too, unless a monitoring view joins them.
`checkAsUser` tells a view's join from the statement's own. So `pg_stat_database` and a pool's `auth_query` also wait after a start.

**What remains.** A login, a cast such as `::regclass` and the errors about missing or existing objects can still reflect such a transaction. They use PostgreSQL's catalog cache, which has no hook.
Refusing all logins would lock out `init`, `failover` and Patroni, which bring the confirmation about. Refusing only unprivileged roles would stop monitoring in an outage, and miss an unconfirmed superuser.
[Logical decoding](bug-logical-decoding-before-quorum.md) has its own fix.

**Tests.** `postgres::module::terminated_commit_stays_invisible_until_a_quorum_has_it` and `restarted_primary_shows_no_transaction_until_a_quorum_has_it`.
`known_issue_restarted_primary_accepts_a_login_of_an_unconfirmed_role` shows what remains.
