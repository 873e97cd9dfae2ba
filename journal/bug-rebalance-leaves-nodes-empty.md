# An external consumer's timelines use only 18 log nodes

**Found by** a model tester of the core.

**Symptom.** After growth from 3 to 24 nodes, `rebalance` reported `complete` with six empty nodes. Those got no new timeline either.

**Cause.** `Ring::get_neighbourhood` widens only page servers' windows to cover the ring. Any other consumer has one window of 18 nodes.

**Open.** Hashing these timelines to many windows would even the counts. It would also connect each consumer to every log node, and make the next `rebalance` move existing replicas.

**Test.** `known_issue_timelines_of_an_external_consumer_use_only_18_nodes`.
