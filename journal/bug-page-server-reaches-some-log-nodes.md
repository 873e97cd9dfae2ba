# An owner that could not stream a timeline kept its shard

**Found by.** A model tester of the known bugs.

**Symptom.** Cut off from one timeline's three replicas, it checkpointed nothing of it for 60 s.

**Cause.** Only the loss of all log nodes moved a shard.

**Fix.** A server that has caught up takes the shard once the owner's lag has shown a timeline without a source for ten rounds. The shard
returns when that lag ends.

**Cost.** An owner that is 4 GiB behind its follower is replaced too.

**Test.** `owner_without_a_source_loses_only_that_shard_and_only_to_a_server_with_one` in `core`.
