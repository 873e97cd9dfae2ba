# A recovery left a replica on a removed node

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A timeline that was created on the restored bucket had a member that the lost history had removed. Health was ok,
  and one reboot stopped the timeline permanently.
- **Cause:** Nodes and timelines were merged separately. A removed node is never excluded, replaced or reported.
- **Fix:** A removed node that has replicas or shards after the merge becomes draining, with its disk declared lost.
- **Cost:** The operator repeats `node remove`.
- **Test:** `removed_node_drains_again_if_the_restored_chain_has_given_it_a_replica`.
