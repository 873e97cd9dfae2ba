# A recovery prefers an older consumer change to a later one of 0.4.0 (open)

- **Found by** a model tester who reviewed [the merge by consumer version](bug-recovery-reverts-consumer-change.md), of which it is a regression.
- **Symptom.** A node of 0.5.0 committed `--no-consumer` and stopped, and 0.4.0 then committed a consumer. After a bucket's recovery the timeline had none, and its replicas trimmed.
- **Cause.** A cache that 0.4.0 has written has no consumer versions, and `merge_timeline` ranks a missing version below every other.
- **Why it is open.** No fix was built, for lack of time. A longer catalog without an entry is either such a cache or a fork with unrelated commits.
  To distinguish them, a catalog must store the version from which its entries are complete, which changes the format.
  The merge stays: the bug that it fixed has the same effect, and needs no mixed fleet.
- **Test.** `known_issue_recovery_reverts_a_consumer_change_of_the_previous_release`.
