# Two replicas without a link delivered nothing

**Found by** a model tester (review of the commit rule).

**Symptom.** One replica was dead, and the link between the other two was cut. Appends committed, but nothing was delivered during the cut. Version 0.4.0 delivered them.

**Cause.** A replica [no longer believes its writer](bug-false-commit-replaces-bytes.md). Without a peer, its inputs are the same for a true and a false commit.

**Fix.** A replica that reaches no peer asks for their acknowledgements through its consumer and its writer. Request and answer are signed with the keys of the forwarded votes.
The answer counts exactly as a direct one: with its checksum, and only up to the writer's announcement. Page servers forward, so writers of 0.4.0 need no change.

**Cost.** Delivery pauses until the peer counts as silent, and then waits for each sweep of 250 ms: p99 was 0.17 to 0.24 s in one run. A replica that is cut from two working peers sends these requests too: up to four for each sweep with a new commit.

**Remainder.** A process learns its peers' keys only over a link, so a restart during the cut stops delivery again. So does the absence of any consumer or writer that forwards, as with an external consumer and a writer that both have the library of 0.4.0.

**Tests.** `consumer_forwards_acknowledgements_between_replicas_without_a_link`, `writer_forwards_acknowledgements_between_replicas_without_a_link`,
`forwarded_acknowledgement_counts_only_unaltered_and_for_the_same_content`, `known_issue_delivery_needs_a_link_between_two_replicas_after_a_restart`.
