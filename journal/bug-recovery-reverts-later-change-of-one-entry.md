# A recovery reverts the later of two changes of one entry

- **Found by** a model tester who reviewed [the merge by change version](bug-recovery-reverts-consumer-change.md). For drains, it was a regression of that merge.
- **Symptom.** The lost history had removed a consumer and activated a node. On the restored bucket, an operator set a consumer and drained that node.
  The recovery silently reverted both, and the replicas trimmed.
- **Cause.** The versions of two forks were compared. The restored chain restarts at the backup's version, so its later change usually has the lower one.
- **Fix.** If both catalogs have a change of an entry, their values differ and the store's version is not the higher one, the recovery names the entry. If the restored chain has
  also reached the version of the lost change, it has certainly forked. Any consumer then wins over none, and `draining` without a declared loss over `active`.
- **Cost.** After commits on the restored bucket, a lost `--no-consumer` or `node activate` can be reverted in favour of a change from before the backup.
  A recovery without such commits names entries whose result is right.
- **What that left.** The higher version still wins between two consumers, between two shard owners, and if the restored chain is shorter. Neither a cache nor the store records where
  the backup ended, so a shorter chain with the change looks like an untouched backup that has it. Preferring the consumer there would revert `--no-consumer` in the documented procedure.
  Storing each change's batch id and its predecessors could decide more cases. That changes the format, and was not attempted.
- **Tests.** `recovery_names_each_conflicting_entry_and_keeps_its_consumer_or_drain`, `consumer_and_drain_survive_a_conflict_on_a_chain_that_is_known_to_have_forked`,
  `removal_of_a_consumer_survives_if_the_restored_chain_is_unchanged`.

## The conflict is now refused

Every such conflict needs a commit on the restored chain before a disk's recovery. `store adopt --restored` and `--recover-store` now leave a batch of a recovery at the
end of the chain, and an offline client refuses to extend such a chain. The first ordinary commit thus comes from started nodes.

| Option | Verdict |
|---|---|
| A flag in the store's identity, which the first started node clears | Argued. It changes a format, and makes a start write. |
| Record the backup's version, and let later changes win | Argued. A merge inserts the lost history's versions, so the next merge cannot tell them from new changes without another table. |
| **Refuse while the chain ends with a recovery's batch** | Built. Both formats already mark that batch, and the rule also holds between the runs of two nodes. |

- **Cost.** The adoption loads the whole catalog. A recovered fleet that stops before any commit must start again for its next change.
- **Not covered.** The merge itself is unchanged, and still names the entry in these cases:
  - A rollback that keeps the store's identity needs no adoption, so nothing is refused before the first `--recover-store`. That is an exact copy, which the fault model excludes.
  - Every disk that has the lost change is recovered only after the other nodes have started and changed the entry. Every running node applies a change, so all
    of those that ran at the time must be absent from the recovery.
  - A `--store` client of 0.5.0 knows neither the identity nor this rule.

  The merge still shows the revert on those routes, so both known-issue tests stay, with the narrower trigger.
- **Tests.** `restored_backup_refuses_offline_changes_until_the_nodes_have_committed`, `adopted_backup_is_recovering_until_the_next_ordinary_commit`,
  `changes_of_the_previous_release_survive_on_an_adopted_backup`.

## A disk now finds the fork

The store cannot show where its backup ended, but a disk can, if it knows the ids of its history. A log node now records the last 262,144 in a ring file. The recovery searches for the first version
at which the chain has another batch. Every commit from there to the first merge was made on the restored bucket, so the entries that it has set keep their values, policies and limits included.
The first merge also takes the disk's other settings if the restored chain is the longer one, where it dropped them before. The recovery names each policy and limit that differs.

| Option | Verdict |
|---|---|
| Refuse a chain with commits beyond the fork | It needs the same record, and leaves the operator no way to the lost log |
| Compare the batches' modification times with the cache's | An ordinary copy dates every batch at the restore |
| Keep the longer retention in a conflict | It reverts a lost policy in the documented procedure |
| Treat the disk as late, as after a missed recovery | Its batch then counts as a later commit, so a node that was down for long would outrank a current one |

- **Cost.** One unsynced write of 32 bytes for each version on each log node, and a file of up to 8 MiB. The documented procedure now names the policies and limits that changed after the backup, although their result is right.
- **What remains.** Without ids back to the backup, the two runs of the first section still leave equal disks and stores. That is a backup from before the upgrade or over 262,144 versions old, or a disk that has since continued from a
  snapshot or lost its last unsynced records. One such disk can revert the change, and names it. Both known-issue tests show the merge without ids.
- **Tests.** `changes_on_a_rolled_back_store_and_other_lost_changes_survive_whichever_chain_is_longer`, `only_the_unbroken_ancestors_of_a_position_count`.
