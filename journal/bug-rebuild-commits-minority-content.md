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

**Remainder.** An old copy that passes for a reboot does not wait: otherwise a faulty writer and a plain reboot would stop delivery. Nor does a rebuild wait for a holder
that is in an older term, is excluded, or stops after its first answer, because that would stop correct writers' timelines.

**Tests.** `rebuilt_replica_replaces_a_copied_content_by_the_committed_one`, `second_content_is_not_served_after_the_loss_of_the_only_committed_copy`,
`known_issue_second_content_is_served_after_a_restore_of_the_only_committed_copy`.
