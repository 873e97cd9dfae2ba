# `/rolloutz` answered 200 for an excluded node

**Found by.** A model tester of the catalog.

**Symptom.** A restarted node stayed excluded, because its peers could not connect to it. The rollout stopped the next node, and nothing committed.

**Cause.** The endpoint read only the gauges of unverified and lagging replicas.

**Fix.** It also reads the new gauge `walbroker_log_node_excluded`, which has the same source as the node's health report.

**Cost.** A rollout waits for the readmission.

**Test.** `statistics_show_an_exclusion_until_the_readmission` in `log-node-core`.
