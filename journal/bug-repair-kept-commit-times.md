# After a repair, a branch at a past time had later bytes

**Found by** a model tester (operator).

**Symptom.** After `timeline repair --accept-loss`, the LSN for an earlier time was that of the lost log, and new bytes had filled that range.

**Cause.** The commit times are in the store, so they outlived the log that they described.

**Fix.** Both repair requests make a node discard its windows, and delete the stored ones before it writes another.

**Cost.** The node's other timelines lose its commit times too. A node that crashes before the deletion, or that is no member during the repair and becomes one again within a day, keeps its old windows: `known_issue_former_members_keep_commit_times_from_before_a_repair`. A repair counter in the catalog and in each series would end both, with two new formats.

**Test.** `repair_invalidates_the_commit_times_and_keeps_the_expiry_by_age`, `answer_is_right_after_clock_steps_moves_and_repairs`.

**Rejected.** Discarding at the start on an empty disk would miss `--end-lsn`, and would cost every ordinary replacement its times. A marker for each timeline would cost a bulk repair an object each.
A returning replica starts empty after a plain move too, so its own series cannot show the repair. Discarding a node's windows whenever it gains a replica would end exact answers after every rebalance.
