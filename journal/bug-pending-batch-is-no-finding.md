# Health did not name a batch that stayed unverified

- **Found by** a model developer, by reading.
- **Symptom.** A node applied no catalog change, and `status` gave no cause.
- **Cause.** Only requests reported the wait.
- **Fix.** The finding `catalog_unverified`, after 10 s. It has no cost.
- **Test.** `lone_node_lists_the_timelines_of_its_store_and_reports_the_unverified_batch`.
