# A bucket's recovery fails on nodes of 0.4.0 during the upgrade

**Open.**

- **Found by** a model tester of upgrades and the operator's tools.
- **Symptom.** After one node has run `--recover-store` with 0.5.0, it fails on the nodes of 0.4.0 with "object catalog/snapshots-v2/N already exists
  with different content". They upload nothing and refuse to start. A fleet of either release alone recovers.
- **Cause.** Each run ends with a snapshot of the chain's last version. That of 0.5.0 has sections that 0.4.0 omits, such as the recovery version, and
  0.4.0 requires equal bytes.
- **Attempt.** Version 0.5.0 appended an empty batch after its snapshot, so that 0.4.0 wrote the snapshot of another version. The tester's case passed.
  But that snapshot is then the newest, and the next run of 0.5.0 loaded it: the recovery version fell from 7 to 0. Without it, a node does not mark
  the replicas that the recovery adds as unverified, although they may have commits. That trades an error for a possible loss, so it was undone.
  Writing 0.4.0's bytes drops the recovery version too.
- **Another effect,** found by a model tester of the recovery's merge. If 0.4.0 runs first, it ignores the consumer changes in its disk's catalog cache, and then overwrites
  that cache. A later run of 0.5.0 cannot restore a change that only such disks held. No attempt: no code of 0.5.0 runs before the record is gone.
  It was shown with both binaries. The suite has no binary of 0.4.0, and so no test of this effect.
- **Remedy.** Recover and start all log nodes with 0.5.0, as docs/operations.md says. That also works after the error.
- **Tests.** `known_issue_recovery_by_the_previous_release_fails_on_the_snapshot_of_this_one` repeats the write of 0.4.0.
  `restored_store_is_recovered_from_disks_that_only_the_previous_release_has_used` shows the remedy.
