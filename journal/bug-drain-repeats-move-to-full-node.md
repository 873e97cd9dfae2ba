# A drain repeated a move to a full node without end

- **Found by** a model tester of the real system under faults. Version 0.4.0 has the bug.
- **Symptom.** `node drain` moved 100 MiB to a node with a budget of 32 MiB every 30 s, beside a node with space, and ignored
  `--stall-timeout`. `node remove` and `rebalance` did not end either.
- **Cause.** An abort left no record, so the next plan was the same. The pause for `--max-rate` after each attempt restarted the stall timeout.
- **Fix.** A timeline avoids the nodes on which its copy has stalled, and all timelines avoid such a node for 5 minutes. A move without
  another candidate is repeated after the others. After an abort, pauses count toward the stall timeout until a move finishes.
  The error names the node and the timeline.
- **Cost.** The first attempt still fills the joining node for 30 s, as does each repetition if no other node is eligible. Avoiding a node can
  leave uneven replica counts, and replicas outside their neighbourhood. A plan is computed up to three times.
- **Tests.** `fleet::tests::full_nodes`.
- **Failed attempt.** At first, `rebalance` planned moves between healthy nodes that relied on those to the full one. The next plan reversed
  them, and each counted as progress. `rebalance_fails_beside_a_node_that_stores_no_copy` found that.
