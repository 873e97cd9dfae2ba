# A node exits if it starts during consistent false 404s

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** While every GET is 404 and every listing empty for 3 s, a page server and an empty log node exit.
- **Cause.** A start that the store contradicts for a second ends with the cause.
- **Fix.** Nodes report a hash of their store's name. A node that finds no catalog asks its brokers, and waits if a running node has the same
  name: `node_without_a_disk_waits_only_for_a_hidden_catalog_that_running_nodes_use`.
  A broker with several clusters refused that request, which has no cluster id. It now selects the cluster by the hash:
  `node_waits_for_a_hidden_catalog_beside_a_broker_with_several_clusters`. A broker of 0.4.0 ignores the new field.
- **Cost.** A node whose correct store name leads to an empty store waits with a warning. The exit on a wrong name takes up to 5 s longer.
- **Not fixed.** Without such a report, the run gets the same answers as one with a mistyped prefix.
  That one must exit, so a longer wait only moves the threshold. Nothing is written or lost, and the next
  start succeeds.
- **Tests.** `known_issue_node_without_a_disk_exits_while_the_store_hides_the_whole_catalog`.
