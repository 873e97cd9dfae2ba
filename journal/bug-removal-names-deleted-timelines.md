# A removal named deleted timelines as at risk

- **Found by** a model tester of the last fixes. A regression of [this fix](bug-removal-skips-unresponsive-node.md).
- **Symptom.** Timelines that were deleted during the scan of a dead node's removal were reported as lacking segments.
- **Cause.** The scan used the catalog from before the deletion.
- **Fix.** A scan with findings refreshes the catalog, which is its only cost, and drops deleted timelines.
- **Test.** `removal_ignores_a_timeline_that_is_deleted_during_its_scan`.
