# Two replicas without a link did not deliver an unannounced commit

**Found by** a model tester (review of the [forwarded acknowledgements](bug-delivery-needs-peer-link.md)).

**Symptom.** One replica was dead, and the other two had no link. A writer appended and exited while the consumer was down, and both replicas restarted.
The consumer then reached both, but received the append only after another writer had opened.

**Cause.** A replica asked for forwarded acknowledgements only up to the writer's announcement, which a restart forgets and a crashed writer may never send.
The probe and the tail recovery that replace it both need the link.

**Fix.** Once its writer is absent, a replica asks about its whole uncommitted tail, and commits what it and the peer have acknowledged in the same term and membership.
That is the rule of the probe, and the checksums must match as before.

**Cost.** Delivery first waits for `tail_recovery_timeout`. A tail that only one of the two holds causes a small request in each sweep, until a link or a writer returns.

**Tests.** `replicas_without_a_link_deliver_an_earlier_commit_after_both_restart`, `replicas_without_a_link_or_a_writer_commit_only_the_bytes_that_both_hold`.
