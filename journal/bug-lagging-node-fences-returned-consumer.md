# A lagging node fenced a consumer that had returned

- **Found by** a model tester who checked the last history of 0.5.0. It was a regression of [the reset of a reversed change's claim](bug-set-consumer-keeps-claim-on-absent-replica.md).
- **Symptom.** A node missed `set-consumer` to another id and back. The returned consumer subscribed there with a higher claim, and got `Fenced` once the node had caught up (3 of 4 runs).
  With a lower claim it got `Fenced` at once.
- **Cause.** The replica could not tell that subscription from one of a process from before both changes, which must be fenced.
- **First plan.** Send the consumer's catalog version, and let the reset keep newer streams. That needs a version in each stream, and still fences a lower claim.
- **Fix.** `Subscribe` names the version of the timeline's last consumer change, and a node that lacks it answers `Unavailable` and reads the catalog. No stream is then newer than its
  replica's catalog, so the reset may end them all. The consumer's own catalog version would make every lagging node refuse every timeline. Clients' views now carry these versions.
- **Cost.** That replica serves the consumer only once it has the change, as after any other `set-consumer`. A client or node of 0.5.0 behaves as before.
- **Tests.** `lagging_replica_never_fences_a_consumer_that_has_returned`, which got `StaleEpoch` without the fix, and `view_shows_a_consumer_change_that_leaves_the_timeline_equal`.
