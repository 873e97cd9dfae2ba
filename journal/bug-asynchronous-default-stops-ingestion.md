# A default of `synchronous_commit = off` stopped ingestion at the next takeover

**Found by.** A model tester of the clients.

**Symptom.** Sessions with `on` committed until a gateway restarted. Then no gateway streamed again.

**Cause.** Each new writer checked that default, although the module refuses every asynchronous commit.

**Fix.** Ingestion accepts it where it requires the module. `init` and `failover` still refuse it, and have an operator to tell.

**Cost.** None.

**Test.** `postgres::requirements::asynchronous_default_stops_no_ingestion_of_a_server_with_the_module`.
