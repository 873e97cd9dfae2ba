# A subscription that preceded a timeline's creation was refused

**Found by** a model tester, by reading.

**Symptom.** A subscription that reaches a node before the timeline's creation waits for the catalog. It then waited until its timeout, and got a false `unknown_timeline`.

**Cause.** A new replica hibernates from the start, and `has_visible_replica` looked only at the awake ones.

**Fix.** It also looks at the hibernating ones. **Cost.** None.

**Test.** `subscription_before_the_creation_is_served_by_a_replica_that_starts_hibernating`.
