# A node that served no log reported ready

- **Found by** a model tester of node start-up, as a regression of `bug-lone-start-applies-changed-copy.md`.
- **Symptom.** A rebooted node had missed a deletion, and no peer could confirm its store. `/readyz` was 200 and its gauges were 0, so a
  rolling restart went on to the next rack, and commits stopped.
- **Cause.** The node set its readiness before that wait, so that nodes could start in turn.
- **Fix.** It stays unready, and the body of `/readyz` names the wait and its remedy.
- **Cost.** A script that starts a stopped fleet one node at a time, and waits for each, stops at such a node. Serving the other replicas
  meanwhile would avoid that. It needs a catalog that the node applies only in part, and was not tried.
- **Test.** `rebooted_node_that_missed_a_deletion_is_ready_only_once_it_serves`.
