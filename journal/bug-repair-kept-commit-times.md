# After a repair, a branch at a past time had later bytes

**Found by** a model tester (operator).

**Symptom.** After `timeline repair --accept-loss`, the LSN for an earlier time was that of the lost log, and new bytes had filled that range.

**Cause.** The commit times are in the store, so they outlived the log that they described.

**Fix.** Both repair requests make a node discard its windows, and delete the stored ones before it writes another.

**Cost.** The node's other timelines lose its commit times too.

**Test.** `repair_invalidates_the_commit_times_and_keeps_the_expiry_by_age`, `answer_is_right_after_clock_steps_moves_and_repairs`.

**Rejected.** Discarding at the start on an empty disk would miss `--end-lsn`, and would cost every ordinary replacement its times. A marker for each timeline would cost a bulk repair an object each.
A returning replica starts empty after a plain move too, so its own series cannot show the repair. Discarding a node's windows whenever it gains a replica would end exact answers after every rebalance.

## Nodes that miss the repair

A node that crashed before the deletion, or that was no member during the repair and became one again within a day, kept its old windows.

**Fix.** The marker after all: `timeline repair` first writes `times/repairs/TIMELINE`. A lookup ignores each window that began before that object's time, which is the later of the store's clock and the command's, like a segment's.
The windows in memory need no store, unless the timeline has ever moved and the replica was late or absent in them.

**Cost.** One PUT and one permanent object of 6 bytes for each repaired timeline, so the command needs write access. One GET for each lookup that needs the store. A node that gains the timeline later cannot date it until its next window begins.

**Rejected.** A repair counter in the catalog and in each series needs a format level. A marker that the members write leaves the crash just after the repair. The term shows only those repairs that start a new one.

**Test.** `former_members_use_no_commit_time_from_before_a_repair`.
