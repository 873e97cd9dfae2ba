# A rebooted replica that had missed an append needed a repair

**Found by** a model tester (review of the [comparison of copied bytes](bug-rebuild-commits-minority-content.md), which caused it).

**Symptom.** A faulty writer sent one content to A and B, and another to C. B lost power before the comparison, and missed a later append that A and C shared.
On its intact disk it stayed unverified with `segment_mismatch`, and nothing was committed until `timeline repair`.

**Cause.** One checksum covered B's own bytes and the copied ones, so its mismatch with C counted as a dispute of the copied bytes.

**Fix.** A rebooted replica compares its copied bytes with a differing peer separately. The mismatch stops counting once all of them have matched.
The reverse order, to continue until they differ, would let an old copy complete a quorum before the comparison.

**Cost.** After a faulty writer, one more fetch of the copied bytes. A replica that restarts before its verification still treats all uncommitted bytes as copied.

**Tests.** `rebooted_replica_completes_a_quorum_after_it_copies_undisputed_bytes`, `rebooted_replica_waits_if_its_own_and_its_copied_bytes_are_disputed`.

The wait after a second restart is open: `known_issue_second_restart_behind_two_contents_needs_a_repair`. No fix was tried.
