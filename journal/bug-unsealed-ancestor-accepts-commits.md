# A skipped timeline accepted commits beside its successor

**Found by.** A model tester of the operator's tools.

**Symptom.** Two primaries of one lineage acknowledged commits.

**Cause.** A link creates each ancestor that was never ingested, and left it unsealed.

**Fix.** The link seals those timelines. For a command that ends before that, `ingest` also refuses an empty timeline that has a
successor.

**Cost.** One lookup when `ingest` opens an empty, linked timeline. In a store outage it proceeds once that lookup has failed.

**Test.** `postgres::unlinked::failover_to_the_standby_of_an_unlinked_server_fences_that_server`.
