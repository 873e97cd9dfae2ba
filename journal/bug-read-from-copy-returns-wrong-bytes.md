# A suspended node served a copy's segments

Found by a model tester of the object store paths.

**Symptom.** A log node whose store name led to a staging clone's bucket reported `wrong_store`, and still returned the clone's
bytes in 4 of 12 reads.

**Cause.** A suspension stopped only writes and deletions, and a segment's checksums travel with the object.

**Fix.** Reads of segments, tail objects and blocks that were read ahead fail while the node is suspended. The client then asks
another replica.

**Cost.** While all replicas of a timeline are suspended, as after a restore of the bucket, its trimmed log is unreadable.

**Test.** `suspended_node_serves_no_segment_of_the_copy`. For the time before the suspension, see
[bug-copy-served-before-suspension](bug-copy-served-before-suspension.md).
