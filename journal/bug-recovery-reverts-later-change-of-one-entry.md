# A recovery reverts the later of two changes of one entry (narrowed)

- **Found by** a model tester who reviewed [the merge by change version](bug-recovery-reverts-consumer-change.md). For drains, it was a regression of that merge.
- **Symptom.** The lost history had removed a consumer and activated a node. On the restored bucket, an operator set a consumer and drained that node.
  The recovery silently reverted both, and the replicas trimmed.
- **Cause.** The versions of two forks were compared. The restored chain restarts at the backup's version, so its later change usually has the lower one.
- **Fix.** If both catalogs have a change of an entry, their values differ and the store's version is not the higher one, the recovery names the entry. If the restored chain has
  also reached the version of the lost change, it has certainly forked. Any consumer then wins over none, and `draining` without a declared loss over `active`.
- **Cost.** After commits on the restored bucket, a lost `--no-consumer` or `node activate` can be reverted in favour of a change from before the backup.
  A recovery without such commits names entries whose result is right.
- **What remains.** The higher version still wins between two consumers, between two shard owners, and if the restored chain is shorter. Neither a cache nor the store records where
  the backup ended, so a shorter chain with the change looks like an untouched backup that has it. Preferring the consumer there would revert `--no-consumer` in the documented procedure.
  Storing each change's batch id and its predecessors could decide more cases. That changes the format, and was not attempted.
- **Tests.** `recovery_names_each_conflicting_entry_and_keeps_its_consumer_or_drain`, `consumer_and_drain_survive_a_conflict_on_a_chain_that_is_known_to_have_forked`,
  `removal_of_a_consumer_survives_if_the_restored_chain_is_unchanged`, `known_issue_recovery_reverts_the_later_of_two_changes_of_one_entry`.
