# A rebuilt replica committed a minority's content

**Found by** a model tester (review of the commit rule).

**Symptom.** A and B committed one content, and C, cut from them, held another from a faulty writer. A got an empty disk and copied from C first. Both then served C's bytes, with health "ok".

**Cause.** The copy and its donor counted as a quorum, although the lost disk had been in the other content's.

**Fix.** An unverified replica does not count its own copy. Before its verification, it compares the bytes that any peer has committed, and replaces them if they differ.

**Cost.** If its donor's commit lags behind another peer's, a replica fetches the bytes between them twice. If no comparison advances, the verification waits for seven
more answers, of which four follow a retry delay. An unbounded wait would stop the timeline when that peer dies.

**Tried.** The first version failed the case in one of two runs: the donor replaced its bytes and committed them, and the earlier match made that commit
count for the copy. A donor's commit now counts only for the bytes of the same answer.

**Second fix.** If only the lost disk had committed, the copy still completed a quorum for either content. The survivors' disks are the same whichever the lost one had served,
so no choice is always right. An empty, damaged or joining replica now also compares its uncommitted bytes with each answering peer of its term. If they differ, it stays unverified
with `segment_mismatch`, until a peer has committed one content or `timeline repair` accepts any. The other two keep acknowledging appends.

**Its cost.** One more fetch for a rebuild that meets a silent writer's tail. After a faulty writer, a rebuild or move can need an operator, and so does the disk's replacement that ends three contents.

**Third fix.** An old copy that passed for a reboot did not wait, and a rebuild gave up on a holder that stopped after its first answer. A rebooted replica now applies the same rule to the bytes
that it has fetched since its start. Its own bytes are also those of a disk that it has replaced, so a faulty writer and a plain reboot still stop nothing. A holder that stops before the
comparison is awaited, if its answer was needed, and so is [a slow one](bug-slow-read-skips-comparison.md).

**Its cost.** A reboot that copies an uncommitted tail fetches once more. It needs `timeline repair` if that tail has two contents. A restart during a reconciliation treats all uncommitted bytes as fetched.

**Remainder.** A rebuild does not compare with a holder that is in an older term, or that is excluded. In an attempt, it waited until a holder of uncommitted bytes followed its term.
That stopped the wrong answer. But with one content and a cut between the two peers, the rebuild and all commits then stopped too, so it was undone. A comparison across terms was not tried:
a pruned history does not show which of the older bytes a term has kept.
Waiting for an excluded holder would undo the promise that a disk is rebuilt beside an absent node: the survivor's state is the same after a correct writer.

**Tests.** `rebuilt_replica_replaces_a_copied_content_by_the_committed_one`, `second_content_is_not_served_after_the_loss_of_the_only_committed_copy`,
`rebooted_replica_completes_a_quorum_with_the_content_on_its_own_disk`, `rebuild_waits_for_a_holder_that_stops_between_its_answer_and_the_comparison`,
`known_issue_second_content_is_served_after_a_disk_loss_beside_a_holder_in_an_older_term`.
