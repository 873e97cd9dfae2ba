# A short catalog load ended a PostgreSQL recovery early

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** The store hid the batch with a successor timeline from `restore-wal --store`. PostgreSQL ended recovery with 100 of 200 rows.
- **Cause, fix and cost.** As for [the short load](bug-short-catalog-load.md). The lookup of the successor now fails, and the recovery stops.
- **Test.** `store_client_neither_denies_nor_omits_a_timeline_that_only_the_nodes_show`, for the call that the lineage uses.
- **Same cause.** A model tester of the operator's procedures got this result from a restored bucket and a tenant's certificate.
