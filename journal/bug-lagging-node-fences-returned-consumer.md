# A lagging node fences a consumer that has returned (open)

- **Found by** a model tester who checked the last history. It is a regression of [the reset of a reversed change's claim](bug-set-consumer-keeps-claim-on-absent-replica.md).
- **Symptom.** A node missed `set-consumer` to another id and back. The returned consumer subscribed there with a higher claim, and got `Fenced` once the node had caught up (3 of 4 runs). No byte was lost or wrong, and a restart of the consumer ended it.
- **Cause,** by reading. `reset_returned_consumers` ends every open stream, because a subscription does not say which catalog version its consumer knows.
- **Why it is open.** No fix was tried in code. With today's messages, the replica sees the same if the stream belongs to a process from before both changes, which must be fenced:
  otherwise it would subscribe again, and its claim could fence the rightful consumer. A fix needs that version in `Subscribe`.
- **Why the earlier fix stays.** Without it, the replica refuses a returned consumer with a lower claim at every start, and not just once.
- **Test.** `known_issue_lagging_replica_fences_a_consumer_that_has_returned`.
