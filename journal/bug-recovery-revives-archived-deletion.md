# A recovery revived a deleted timeline

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Its tombstone had been archived after the backup, and its three disks had been replaced.
- **Cause:** Outside the bucket, only the disks that held a replica recorded its deletion.
- **Fix:** Every log node keeps a copy of the tombstone archive, and the recovery adds its ids.
- **Cost:** 16 bytes for each deleted timeline on every log node, outside `disk_budget`, and one download for each 65,536
  deletions.
- **Test:** `disk_that_is_newer_than_an_archived_deletion_keeps_it_in_a_recovery`.

Deleting each restored timeline that a node's catalog lacks was rejected: it may have been created on the restored bucket.
