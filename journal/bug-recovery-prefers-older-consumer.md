# A recovery preferred an older consumer change to a later one of 0.4.0

- **Found by** a model tester who reviewed [the merge by consumer version](bug-recovery-reverts-consumer-change.md), of which it was a regression.
- **Symptom.** A node of 0.5.0 committed `--no-consumer` and stopped, and 0.4.0 then committed a consumer. After a bucket's recovery the timeline had none, and its replicas trimmed.
- **Cause.** Caches and snapshots that 0.4.0 has written have no consumer versions, and `merge_timeline` ranked a missing version below every other.
- **Fix.** A catalog stores the version up to which it may lack change versions. Only a change beyond the other catalog's wins by its version.
  Otherwise the order is unknown: any consumer wins over none, the longer history decides between two consumers, and [an error](bug-recovery-hides-its-warnings.md) names the timeline.
- **The same cause,** found by reading: after a snapshot of 0.4.0, a recovery that had lost no batch added the versions again, and so counted the history as lost.
  A cache whose position is in the chain now adds none of them. A recovery also accepts another encoding of the snapshot that it writes.
- **Cost.** About 10 bytes in each batch. A later `--no-consumer` of 0.4.0 can be reverted, with that error, so that timeline is not trimmed until the command is repeated.
- **Tests.** `later_consumer_of_the_previous_release_survives_unless_it_is_none`, `consumer_change_after_the_upgrade_survives_unrelated_commits_of_the_previous_release`,
  `ancestor_adds_nothing_to_a_snapshot_of_the_previous_release`, `snapshot_of_the_previous_release_neither_fails_a_recovery_nor_counts_as_a_loss`.
