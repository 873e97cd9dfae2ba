# A bucket's recovery marked intact disks as damaged

- **Found by:** a model tester of the changes to the object store. Version 0.4.0 does not have the bug.
- **Symptom:** A page server restarted after the backup. After the recovery, two intact log nodes served nothing while the third
  was down.
- **Cause:** `--recover-store` marks a disk that may have registered on the restored chain. It judged that by the catalog position
  in the log, which advances only when one of the node's replicas changes.
- **Fix:** A disk is not marked if the restored store lacks its cached catalog or its write counter, since a start would have
  refused that store. The first run overwrites both, so it records the disk's generation in `catalog/original-generation`.
- **Cost:** A node that was down since before the backup is still marked.
- **Test:** `two_intact_disks_commit_after_a_recovery_of_changes_to_no_replica`.
