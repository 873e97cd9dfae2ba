# A completed `failover` cannot be repeated after its predecessor's deletion

**Found by** a model tester of the connectors, from an earlier lead.

**Symptom.** The repetition fails, and names the deleted timeline. Commits continue.

**Cause.** A repetition links the server again, which compares its WAL with the predecessor's.

**Open.** Returning the current timeline without that comparison was considered and not built: a copy of the promoted server would be told that it is the primary.

**Test.** `known_issue_repeated_failover_fails_after_the_deletion_of_its_predecessor`.
