# A late batch hid a restored store from a log node

**Found by** `restored_store_suspends_the_nodes_and_is_recovered_from_their_disks`, in one of three full runs of its test target on a busy machine.

**Symptom.** After the store was replaced by an exact, earlier copy, all three nodes reported `segment_missing`. Nodes 1 and 3 were suspended at their periodic check,
for a missing segment of their own. Node 2 had uploaded none, and was never suspended.

**Cause.** The logs show that every node's check of its catalog position passed, although the copy lacked several batches. That check read only the last batch, so the restored
store had that one. A PUT that is in flight during a restore stores its batch beyond the end of the restored chain, which the recovery already expected. The run's directory was gone, so which
commit it was is an inference: the nodes report the end of the timeline that the test has just deleted. The committers made the same check, and extended the chain beyond its hole.

**Fix.** A node's checks and each commit also require the batch before the last one. No commit then extends the chain beyond a late batch, and every node finds the hole within 10 s and at
its start. The scrubber also asks for a check when it misses a segment.

**Cost.** One more small GET for each commit, in parallel with the others, and for each check.

**What remains.** Late PUTs of both of the last two batches hide the hole until a node misses its counter or a segment. Commits are serial, so one of them must be a repeated request.

**Wrong guess.** That node 2 merely had no counter or segment as evidence. That was true, but the catalog alone should have sufficed.

**Test.** `restored_store_that_receives_the_last_batch_late_suspends_every_node`. Without the fix, it gives the same log. A later run of the original test had a late batch by itself.
