# `cluster up` could not resume after `node remove`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The removed node exited, which stopped the whole cluster.
- **Cause:** The supervisor started every id without reading the catalog.
- **Fix:** It skips removed nodes, at its start and before a restart.
- **Cost:** A restart waits up to 0.5 s for the catalog.
- **Test:** `cluster_resumes_without_its_removed_nodes`.
