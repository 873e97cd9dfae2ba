# A lone node refuses segments whose digests it lacks (open)

- **Found by** a model tester of the segment comparisons. Version 0.4.0 served them.
- **Symptom.** After the upgrade or a disk replacement, a read of trimmed log failed while no other log node reached the store.
- **Cause.** The [fix for a clone's segments](bug-copy-served-before-suspension.md) needs the digest, or another node's confirmation.
- **Why it stays.** In one run the node's store is the original. In another it is a copy, in which a clone has stored other bytes under the same key, with valid checksums.
  The node's disk and its peers' silence are the same in both. The trim point at the upgrade proves nothing, because the clone may be older.
- **Test.** `known_issue_node_without_peers_refuses_a_segment_whose_digest_it_lacks`.
