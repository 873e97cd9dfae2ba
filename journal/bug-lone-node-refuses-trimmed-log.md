# A lone node refuses segments whose digests it lacks (partly open)

- **Found by** a model tester of the segment comparisons. Version 0.4.0 served them.
- **Symptom.** After the upgrade or a disk replacement, a read of trimmed log failed while no other log node reached the store.
- **Cause.** The [fix for a clone's segments](bug-copy-served-before-suspension.md) needs the digest, or another node's confirmation.
- **Fix.** In the background, a node has its peers confirm the trimmed segments whose keys `segment-digests` lacks, newest first. It stops when that file is full.
  Verifiers no longer [sample](bug-missed-bucket-restore.md) a segment that they confirm for a reader, or the deletion of an old segment could suspend them.
- **Cost.** By construction, not measured: up to three small GETs for each such segment, at most 65,535 segments for a disk, and at most 100 a second in the fleet. The file doubles to 1 MiB.
- **Open** until a digest is learned, and beyond the file's size. In one run the node's store is the original. In another it is a copy, in which a clone has stored other bytes under the same key, with valid checksums.
  The node's disk and its peers' silence are the same in both. The trim point at the upgrade proves nothing, because the clone may be older.
- **Tests.** `node_learns_missing_digests_from_its_peers_and_then_serves_without_them`, `known_issue_node_without_peers_refuses_a_segment_whose_digest_it_lacks`.
