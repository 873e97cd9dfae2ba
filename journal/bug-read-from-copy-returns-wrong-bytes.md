# A suspended node served a copy's segments

Found by a model tester of the object store paths.

**Symptom.** A log node whose store name led to a staging clone's bucket reported `wrong_store`, and still returned the clone's
bytes in 4 of 12 reads.

**Cause.** A suspension stopped only writes and deletions, and a segment's checksums travel with the object.

**Fix.** Reads of segments, tail objects and blocks that were read ahead fail while the node is suspended. The client then asks
another replica.

**Cost.** While all replicas of a timeline are suspended, as after a restore of the bucket, its trimmed log is unreadable.

**Still open.** The node serves the copy until its next check, for up to a minute. Two fixes were considered and not built. A
cross-check of each read would make reads wait for absent peers. A local record of each trimmed segment's digest needs a new file
that moves with its replica.

**Tests.** `suspended_node_serves_no_segment_of_the_copy`. The open part has
`known_issue_node_serves_a_diverged_copy_until_it_is_suspended`.
