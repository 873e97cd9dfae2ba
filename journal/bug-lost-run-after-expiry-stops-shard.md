# One lost run after an expiry stops its whole shard

- **Found by** a review of the known limits, and then by a model tester of the operator's tools: any backup of a running cluster can lack a manifest's runs.
- **Symptom.** The page server refused the shard, other tenants' timelines included, although the store had the snapshot and all retained log. A backup whose checkpoint was older than its expiry gave `DATA_LOSS` likewise.
- **Cause.** The fallback to an older manifest predates snapshots, and knew only the log as a replacement.
- **Fix.** The fallback, and a server's first load of a shard, append a run with a copy of each such timeline's snapshot. The replay continues from there. A shard stops only if a snapshot is lost too, and then deletes nothing.
- **Rejected.** Reading the snapshot below every page, as for a branch. Current pages of every expired timeline would be slower, and would depend on a second object for good.
- **Cost.** The load waits for that copy, and a follower that loads meanwhile makes its own. Each first load looks at every timeline with expired log in the catalog.
- **Tests.** `lost_runs_are_rebuilt_from_the_snapshot_and_the_retained_log`, `lost_manifests_of_expired_log_are_a_finding`, `lost_run_and_snapshot_are_a_finding_and_stop_only_their_shard`.
