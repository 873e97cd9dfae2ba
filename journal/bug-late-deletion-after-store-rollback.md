# A late DELETE removes offloaded bytes from a rolled-back store

- **Found by** one failure of `running_nodes_keep_and_serve_the_partial_segments_of_a_store_that_is_rolled_back_in_place`, in which no node found the first partial segment after the rollback.
- **Symptom.** The store is rolled back in place to before a merge of partial segments. It then loses objects that the backup has, and `--recover-store` lists their bytes as missing, because no disk has them.
- **Cause.** A sweep compares the superseded objects with the merged one, and then deletes them without a condition. The rollback removes the merged object between those steps.
  Each member sweeps, so a DELETE can be in flight although the objects are already gone. On S3 it can also outlive its process.
- **No fix is possible** while superseded objects are ever deleted. In one run the store keeps the merged object, and in the other it is rolled back just after the node has sent its DELETE. The node has received the same
  in both. A delay moves that moment, and a backup of any age has the object. `If-Match` passes, because the restored object has the same bytes, and S3 cannot make a DELETE depend on another object.
  The backup keeps the bytes, and the documented restore to a new prefix is not affected.
- **The test that failed** restarts its nodes before the rollback, which ends their deletions in a directory store. It cannot wait for them instead: no metric or log line reports a sweep in progress.
- **Test.** `known_issue_late_deletion_removes_offloaded_bytes_from_a_rolled_back_store` stalls the DELETE. It reads the first bytes after the rollback, and finds them missing once the DELETE has taken effect.
