# One node on the retired store made the moved fleet exit

**Found by.** A model tester of the operator's tools.

**Symptom.** A log node was paused and cut off during a move of the bucket. When it returned, the three nodes on the adopted store exited, and named its store as the right one.

**Cause.** After a move only the stale node is trusted, and one trusted miss denies an untrusted writer. The node read its store's retirement only once a minute.

**Fix.** A verifier checks its store's identity after a miss. If that fails, it answers like a node that is down, and checks its store early.

**Rejected.** Letting matches outvote a trusted miss would let a fleet that was restarted on an exact copy overrule the node on the real store. An untrusted miss would still have opposed the fleet's segments.

**Cost.** Two small reads for each miss. A stale node of 0.6.0 still denies.

**Test.** `running_node_on_a_retired_store_denies_no_object`
