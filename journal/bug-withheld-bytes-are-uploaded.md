# A cut replica kept a minority content, and uploaded it if the object was absent

**Found by** a model tester (review of the last fixes).

**Symptom.** A faulty writer sent one replica a second content while it had no peer link for about 20 s. Its peers uploaded and trimmed the range.

1. After the link returned, `segment_mismatch` stayed, and the replica did not trim.
2. If the object was then lost or removed, the replica uploaded the bytes that it had withheld, and all three replicas served them.

Both were regressions of the [fix that lets a cut replica trim](bug-cut-replica-never-trims.md). Version 0.4.0 uploaded nothing.

**Cause.** Only reads knew of `withheld_range`. A comparison uploaded any missing segment, and took any difference for a wrong object.

**Fix.** `VerifyObject` also says whether the node's `segment-digests` has a digest. Withheld bytes replace a missing object only if a member has
verified their digest. If none has, and one has verified the stored object, the replica discards its bytes. Otherwise the alarm stays.

**The same mistake** was in four more paths, found by reading:

| Path | Now |
|---|---|
| Detached segments | Withheld or uncompared ones follow the same rule. |
| `--recover-store` | It [compares them with published digests](bug-recovery-skips-uncompared-segments.md). |
| The lease holder, after a recovery has lowered `uploaded_lsn` | It uploads nothing until a peer has reported the withheld range as uploaded. |
| Offloading, whose objects a recovery copies between nodes | It skips withheld bytes. |

**Cost.** One field in `VerifyObjectResponse`, and one in a detached index. Correct but uncompared bytes no longer replace a lost object if no member
has its digest, as when those that trimmed it ran 0.4.0 or have lost their disks. The replica then keeps them, and trims nothing of that timeline.

**Limit.** A node also records a digest that others have only found in their stores. If another program has replaced the object, and no member
that answers has the first digest, correct withheld bytes can be discarded.

**Rejected.** Never uploading withheld bytes would leave the last copy of a correct writer's segment unused after any cut.

**Tests.** `cut_replica_discards_a_second_content_that_differs_from_the_verified_object`, `withheld_bytes_replace_a_lost_object_only_if_it_had_their_digest`,
`detached_withheld_bytes_replace_a_lost_object_only_if_it_had_their_digest`.
The recovery and the lease holder: `recovery_never_uploads_withheld_segments_that_differ_from_the_verified_ones`, `lease_holder_uploads_no_withheld_bytes_after_a_recovery`. Offloading: `withheld_bytes_are_not_offloaded`.
