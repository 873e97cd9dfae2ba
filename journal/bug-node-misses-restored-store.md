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

## The new test failed once

In a full run, node 2 again was never suspended, and the others only for their own objects. So the last two batches both existed. The directory was gone, and this is again an inference: the test copied one batch,
and a report of its deletion arrived late as a second. That is the remainder above, which the test did not mean to cover.

**The test's set-up changed:** it waits until the deletion is settled before it copies the batch. Its assertions are the same.

| Fix of the remainder | Objection |
|---|---|
| Check the last eight batches | A recovered backup can lack batches below its snapshot, so a sound store would be refused |
| Also check the position of the previous check | It is forgotten at a restart, where the node must refuse too |
| List the batches from the latest snapshot on, and confirm a gap with a GET | None. It is built |

## The remainder is fixed

A node's check at its start and once a minute lists the batches from the snapshot that the hint names, and confirms each unlisted one with GETs. Before it reports a gap, it
looks for a later snapshot, because the hint can be old. An unreadable hint counts as absent: at first it failed the check, and a model tester showed that this blocked a reboot. A directory store reads each of those batches instead, 256 at most while snapshots succeed.

At ten versions a second, the next snapshot would have covered the gap within 26 s, before most nodes had looked. So a snapshot's author makes the same check.

The new test then showed that the recovery marked each disk as damaged whose position was one of the late batches, unless the store also lacked its counter. It now recognizes every joined position.

**Cost.** Nothing for a commit. A GET and a listing for each node and minute, which is 2.3 listings a second for 135 nodes, and for each snapshot. The check every 10 s still reads only the last two
batches, so commits can extend a chain with a gap for up to a minute. The recovery joins them. The loss of one batch above the latest snapshot now suspends the nodes too, until a recovery.
Before, the next snapshot healed it, and a process that loaded the catalog meanwhile got an old version.

**Tests.** `gap_below_any_number_of_late_batches_is_found`, `gap_below_a_snapshot_is_accepted_with_or_without_its_hint`, `no_snapshot_hides_a_gap_until_a_recovery_has_closed_it`,
`store_with_a_gap_below_its_last_batches_is_refused_until_it_is_recovered`.
