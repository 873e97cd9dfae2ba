# A recovery reported no loss for a timeline whose pages it had given up

**Found by** a model tester of the operator's tools, in one of 38 random backups of a running cluster.

**Symptom.** A backup in the documented order copied `segments/` before a branch with pages had completed a segment, and `catalog/` after its expiry. The recovery listed nothing. Every page read then failed, and the nodes
deleted the inherited log, which was the only copy of the pages up to the fork.

**Cause.** Without a snapshot or a checkpoint, the recovery returned `archive_start_lsn` to the timeline's start only if the store had its first own segment. Inherited log and partial segments did not count.

**Fix.** That condition is deleted. The start always returns, so nothing is deleted and the recovery lists the gap.

**Cost.** A timeline whose snapshot cannot be rebuilt now has a listed gap, even if the store has none of its expired log.

**Test.** `recovery_lists_the_gap_and_keeps_the_inherited_pages_of_a_branch_without_its_first_segment`.
