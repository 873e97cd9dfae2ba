# An empty disk passed as verified after a bucket's recovery

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A replaced disk started on a restored bucket whose catalog lacked a timeline. After the recovery it formed a quorum
  with a lagging replica, and the third replica truncated 100,000 acknowledged bytes.
- **Cause:** A start marks only the replicas of the current catalog as unverified, and a timeline that appeared later counted as
  new. The restored chain could also issue a generation that the lost one had issued.
- **Fix:** A recovery that adds a lost history records its version in the catalog. A replica that a node gains across that version
  is unverified, whatever its generation and whether or not the node ran `--recover-store`. That command also marks a disk as
  damaged if the restored chain accepts it, so it takes a generation above both histories.
- **Cost:** A timeline that was never written has no stored replica, so after a recovery it waits for all three nodes, as after a
  reboot. A node that was down since before the backup verifies every block at its next start. Batches of a recovery have one more
  section.
- **Test:** `empty_disk_that_has_started_on_the_restored_store_is_unverified_after_the_recovery`, and
  `recovery_loses_only_the_ranges_that_every_node_lists`, which runs the procedure with random crashes, disk replacements and
  start orders.

The first version treated every such replica as being on a damaged disk. A timeline with a dead member then waited even after
`--declare-disk-lost`. Replicas of a disk that has taken part in the recovery now count as rebooted. A disk that registers on the
restored chain and skips `--recover-store` can still share its generation with a lost disk.
