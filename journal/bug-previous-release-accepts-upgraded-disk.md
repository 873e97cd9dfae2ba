# 0.3.0 accepted an upgraded disk

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The first upgraded node was killed and rolled back, and 0.3.0 served from its directory.
- **Cause:** Version 2 of `store-history` was written only after a cross-check or at a graceful stop.
- **Fix:** A start writes it durably, before the node registers or serves.
- **Cost:** One small write at the first start. On a full disk it is postponed.
- **Test:** `log_node_without_a_verifier_records_the_format_version_before_it_serves`.
