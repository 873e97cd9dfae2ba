# A rebuilt replica committed a minority's content

**Found by** a model tester (review of the commit rule).

**Symptom.** A and B committed one content, and C, cut from them, held another from a faulty writer. A got an empty disk and copied from C first. Both then served C's bytes, with health "ok".

**Cause.** The copy and its donor counted as a quorum, although the lost disk had been in the other content's.

**Fix.** An unverified replica does not count its own copy. Before its verification, it compares the bytes that any peer has committed, and replaces them if they differ.

**Cost.** If its donor's commit lags behind another peer's, a replica fetches the bytes between them twice. If no comparison advances, the verification waits for seven
more answers, of which four follow a retry delay. An unbounded wait would stop the timeline when that peer dies.

**Tried.** The first version failed the case in one of two runs: the donor replaced its bytes and committed them, and the earlier match made that commit
count for the copy. A donor's commit now counts only for the bytes of the same answer.

**Remainder.** No reachable peer in the replica's term knows of the commit.

**Tests.** `rebuilt_replica_replaces_a_copied_content_by_the_committed_one`, `known_issue_second_content_is_served_after_the_loss_of_the_only_committed_copy`.
