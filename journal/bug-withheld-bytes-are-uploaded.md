# A cut replica keeps a minority content, and uploads it if the object is absent

**Status.** Open. No fix was tried.

**Found by** a model tester (review of the last fixes).

**Symptom.** A faulty writer sends one replica a second content while it has no peer link for about 20 s. Its peers upload and trim the range.

1. After the link returns, `segment_mismatch` stays, and the replica does not trim.
2. If the object is then lost or removed, the replica uploads the bytes that it had withheld, and all three replicas serve them.

**Version 0.4.0** does not have the wrong answer: it uploads nothing, and refuses the read. The tester gave no result for the first effect on 0.4.0. Both are regressions of the [fix that lets a cut replica trim](bug-cut-replica-never-trims.md).

**Cause.** `replica/progress.rs` commits uncompared bytes on a report through the broker, so a later checksum no longer shows the difference. `replica/comparison.rs` issues `CompareSegment` for a segment in `withheld_range` as for any other, and that uploads a missing object.

**Untested lead.** Upload a withheld segment only if its digest equals a peer's. If it differs from an object that has the peers' digest, call `discard_diverged_prefix`.

**Test.** `known_issue_cut_replica_keeps_a_second_content_and_uploads_it` shows both effects in the simulation.
