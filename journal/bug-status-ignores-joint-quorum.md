# `status` missed a lost quorum during a replica move

**Found by.** A model tester of the operator part.

**Symptom.** A staying node and the joining node died. Appends timed out and `timeline status` said `no_quorum`, but `status` said
degraded.

**Cause.** The broker's census took any two reporting replicas for a quorum. It also counted a running node that is excluded.

**Fix.** A log node reports the memberships of its moves that include an unresponsive peer, and whether it is excluded. The census
applies `Membership::has_quorum` to those. Counting four reports would not do, because a dead node's reports expire after 30 s.

**Cost.** Up to 1,024 memberships in a report. Further moves, and those whose survivors all run 0.4.0, are counted as before.

**Test.** End-to-end `lost_joint_quorum_is_critical_in_every_view`, and `running_node_that_is_excluded_counts_toward_no_quorum` in
`core`.
