# `timeline status` reports `no_quorum` for timelines that commit

- **Found by** a model tester who reviewed the fleet fixes.
- **Symptom.** An excluded node returned while the store and a peer were down, and another node then stopped. Timelines that committed showed `no_quorum`.
- **Cause.** The [readmission flag](bug-status-counts-unadmitted-node.md) covered the whole node. The fleet's count in `status` had the same mistake.
- **Fix.** The report lists the peers that have not admitted the node, and the flag applies only to their timelines.
- **Cost.** None. A broker that knows only two members of a timeline still applies the flag to it.
- **Test.** `replica_of_a_returning_node_counts_once_its_own_peers_have_admitted_it`.
