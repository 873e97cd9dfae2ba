# Two replicas without a link delivered nothing

**Found by** a model tester (review of the commit rule).

**Symptom.** One replica was dead, and the link between the other two was cut. Appends committed, but nothing was delivered during the cut. Version 0.4.0 delivered them.

**Cause.** A replica [no longer believes its writer](bug-false-commit-replaces-bytes.md). Without a peer, its inputs are the same for a true and a false commit.

**Fix.** A replica that reaches no peer asks for their acknowledgements through its consumer and its writer. Request and answer are signed with the keys of the forwarded votes.
The answer counts exactly as a direct one: with its checksum, and only up to the announcement of an [active writer](bug-unannounced-commit-needs-peer-link.md). Page servers forward, so writers of 0.4.0 need no change.

**Cost.** Delivery pauses until the peer counts as silent, and then waits for each sweep of 250 ms: p99 was 0.17 to 0.24 s in one run. A replica that is cut from two working peers sends these requests too: up to four for each sweep with a new commit.

**Second fix.** A process learned its peers' keys only over a link, so a restart during the cut stopped delivery again. The node's metadata now holds its own key and its peers'.
Only a verified disk restores them: any other may be a copy, and needs the link for its reconciliation anyway. That costs one metadata write for each new key.

**Remainder.** No consumer or writer may forward, as with an external consumer and a writer that both have the library of 0.4.0. Nothing then carries a checksum between the two replicas.
Each has the same inputs as in a run in which a faulty writer has sent the other different bytes, so serving its own would allow two contents.

**Tests.** `consumer_forwards_acknowledgements_between_replicas_without_a_link`, `writer_forwards_acknowledgements_between_replicas_without_a_link`,
`forwarded_acknowledgement_counts_only_unaltered_and_for_the_same_content`, `replicas_without_a_link_deliver_after_restarts`,
`known_issue_replicas_without_a_link_commit_nothing_unless_a_client_forwards`.
