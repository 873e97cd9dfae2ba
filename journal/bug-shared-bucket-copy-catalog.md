# Two nodes on one bucket copy acknowledged a catalog change

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** Two of five nodes acknowledged a creation that the original lacked. The three others applied the relayed batch, and were suspended.
- **Cause.** One other node sufficed to verify a batch.
- **Fix.** `core::catalog::chain::verification` needs two, unless at most one further node lacks the batch. A new status field,
  `is_store_failing`, keeps nodes without a store from counting. A verifier does not announce a batch for 250 ms, or its own peers
  would read it from the store too.
- **Cost.** A commit waits for the second fastest peer. If only two nodes of a larger fleet work, each commit waits 0.5 s, and up to 5 s
  while the links to frozen nodes or their store requests time out. A node of 0.4.0 still accepts one verifier, and is not counted
  as lacking a batch.
- **Test.** The odd seeds of `no_node_applies_or_extends_a_batch_from_a_changed_copy`.
- **Remainder.** Two nodes whose unchanged store name leads to a copy still acknowledge if at most one other node that they reach can read its store. In one run, nodes 1
  and 2 of three use the copy. In another, node 3 does. Every request gets the same answer in both, and the second must commit.
  Test: `known_issue_two_of_three_nodes_on_a_copy_apply_its_batches`.
