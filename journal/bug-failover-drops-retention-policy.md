# A failover dropped the database's retention policy

**Found by.** A model tester who followed the user's documents.

**Symptom.** A database with the policy `unlimited` failed over in a cluster with a shorter one. Its new WAL expired, and its base backup no longer recovered.

**Cause.** The successor is a new timeline, and nothing copied the policy.

**Fix.** `link_timeline` in the catalog copies it, so every kind of link does so atomically. It takes the policy of the lineage's newest earlier timeline, because
after a point-in-time recovery the predecessor can be an older one. Copying it in the command's plan would race with `retention set`.

**Cost.** None. While a node of 0.6.0 commits the link, the policy is not copied.

**Test.** `successor_inherits_the_policy_of_the_timeline_that_it_replaces` in `catalog`.
