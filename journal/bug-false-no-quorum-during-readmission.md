# `timeline status` reports `no_quorum` for timelines that commit (open)

- **Found by** a model tester who reviewed the fleet fixes.
- **Symptom.** An excluded node returned while the store and a peer were down, and another node then stopped. Timelines that committed showed `no_quorum`.
- **Cause.** The [readmission flag](bug-status-counts-unadmitted-node.md) covers the whole node, and overrides each replica's own answer.
- **Fix.** Not attempted. That flag stays, because without it `status` hid a lost quorum after fewer faults.
- **Test.** `known_issue_admitted_replica_of_a_returning_node_counts_as_excluded`.
