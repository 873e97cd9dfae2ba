# A disk that was recovered after the fleet had started reverted its changes

- **Found by** the model that triaged the known issues. It was [known](bug-recovery-reverts-later-change-of-one-entry.md) for consumers, node states and shard owners.
- **Symptom.** The recovered fleet set `unlimited`. A node that had been down then ran `--recover-store`, and the policy was 60 s again. Nothing was logged.
- **Cause.** The longer history supplied every table, and the higher change version every consumer. Versions of two forks order nothing.
- **Fix.** The chain itself shows what the fleet has set: every batch after the last one that has added a lost history. A disk with an older `recovery_version` reads them, and each of
  their entries keeps the store's value. For other policies and limits, the disk is compared with the content version of that recovery, not with the chain's length. Its own batches are
  ordinary commits, so the next late disk finds the same starting point. The keys are those that `define_tables!` generates for conflicts.

| Option | Verdict |
|---|---|
| A late disk changes no consumer, state, owner, policy or limit | Argued. If a page server registers between two runs of step 4, the newest disk is late, and its lost `unlimited` is dropped. |
| Keep the longer policy | Argued. A disk that is merely outdated would revert every shortened one. |
| A change version for each policy and limit | Argued. It needs a format level, and versions of two forks still order nothing. |
| **Read the fleet's batches** | Built |

- **Cost.** A late disk reads one batch for each version since the recovery, 64 at a time, at most nine epochs. Beyond those, the store's policies and limits all stay, with an error in the log.
- **Not fixed.** A commit on the restored chain before any disk has added to it, as after a rollback that keeps the store's identity. Run A: the backup has `unlimited` at version 10, and the lost
  history sets 60 s at version 11. Run B: the backup ends at version 9 with 60 s, the restored chain sets `unlimited` at version 10, and the lost history has two unrelated commits. A disk
  holds only its last position, so both runs show the same store and disk. The two known-issue tests stay.
- **Tests.** `late_disks_add_their_changes_and_revert_none_of_the_fleet`, `disk_that_has_missed_an_earlier_recovery_does_not_outrank_those_of_the_next`.
