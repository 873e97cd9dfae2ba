# `node remove` left two racks

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A node without replicas was retired, after which no timeline could be created.
- **Cause:** Only the planning of replica moves counted the racks. The check for a remaining page server likewise needed shards.
- **Fix:** `plan_drain_start` checks both for the roles of the selected nodes.
- **Cost:** A fleet with fewer than three racks cannot drain a log node.
- **Test:** `drain_of_a_node_without_replicas_must_leave_three_racks`.
