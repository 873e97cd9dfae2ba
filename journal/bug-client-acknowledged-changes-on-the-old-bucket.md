# A client acknowledged catalog changes on the old bucket

- **Found by** a model tester of upgrades and the operator's tools.
- **Symptom.** After a bucket move, `timeline create`, `delete` and `set-consumer` succeeded with the old `--store`. The running nodes never
  applied them, and `timeline list` showed the fork without a warning. Version 0.4.0 does the same.
- **Cause.** The client took the committers' refusal of its store name for their absence, and wrote the batch itself. A listing compared only
  a node's version with its store, and the fork was longer.
- **Fix.** After any refusal, the client compares its chain with the nodes' before and after its write, by version and batch id. If the store
  name was refused, the nodes first commit an empty batch, which a complete copy lacks, so nothing is written to the copy. Nodes of 0.4.0 do that
  too. If the nodes cannot write, the first command fails after its write, and later ones before it. A change without effect makes the comparison too,
  or a repeated command would succeed on the fork. Listings compare the batch id.
- **Rejected.** Refusing every other store name breaks other spellings of one bucket. Sending the change itself through the nodes lets a client
  of a staging copy change the original.
- **Cost.** With another spelling, each change adds an empty batch and two comparisons. It waits up to 12 s beside a node that runs alone, and
  longer while the nodes' store requests hang. A copy's catalog cannot be changed from a host that reaches the original's nodes.
- **Still open.** While no node runs with a peer and store access, a complete copy cannot be told from the fleet's store: the catalogs are equal,
  and the commands must work on a stopped fleet. No fix was attempted. A fork that only extends the nodes' chain is still listed without a warning
  until their next batch, which a change in that state, beside nodes that cannot write, or by a client of 0.4.0 can cause.
- **Tests.** `client_changes_nothing_in_the_old_store_after_a_move`, `listing_fails_on_a_longer_fork_of_the_catalog`,
  `change_of_a_complete_copy_and_its_repetitions_fail_without_a_probe`, `another_name_of_the_same_store_works_beside_any_number_of_nodes`,
  `known_issue_client_changes_the_old_store_while_no_node_answers`.

A model tester of the fix showed two more triggers of the open part, by which the client reaches no committer: they are down while other nodes run, or it has no certificate.
It also measured the cost of another spelling with 16 concurrent clients: a third less throughput, and 3 of 1,784 commands failed after 120 s, against none of 2,718 before. No fix was tried for either.
