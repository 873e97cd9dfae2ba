# The first `ingest` after a failover waited for the object store

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands. No release had it.

**Symptom.** With a hung store, commits waited for all of `--timeout`.

**Cause.** `ingest` looks for a successor of an empty, linked timeline. Only the store can confirm that there is none.

**Fix.** The lookup has its own timeout of 2 s. A successor found before that timeout or an error now counts; an error used to
discard it.

**Cost.** The first commit waits 2 s while the store hangs. A slower catalog lookup misses a successor, which matters only if its
link was also interrupted before it sealed this timeline.

**Test.** `postgres::ingestion::first_ingest_after_a_failover_commits_while_catalog_reads_hang`.
