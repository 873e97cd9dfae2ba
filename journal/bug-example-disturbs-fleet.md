# A report under another cluster id disturbed the live page and the health metrics

**Found by.** A model tester of the broker part.

**Symptom.** After the Python example, the page answered 400 and `walbroker_fleet_state` was unknown.

**Cause.** Any session made a cluster count as a fleet.

**Fix.** Clusters whose nodes report their health take precedence.

**Cost.** None.

**Test.** The end-to-end test `reports_of_another_cluster_do_not_disturb_the_fleet_health`.
