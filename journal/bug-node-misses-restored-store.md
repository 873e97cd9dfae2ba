# One log node did not notice a restored store (open, seen once)

**Found by** `restored_store_suspends_the_nodes_and_is_recovered_from_their_disks`, in one of three full runs of its test target on a busy machine.

**Symptom.** After the store was replaced by an exact, earlier copy, all three nodes reported `segment_missing`. Nodes 1 and 3 were suspended after 46 and 50 s, which fits their periodic check.
Node 2 was not suspended within the test's timeout, and logged nothing else.

**Cause.** Unknown, and so is whether 0.6.0 has it. Node 2 may have written no counter and uploaded no segment since the copy, and so had no evidence of its own.
The read of a lost segment evidently triggered no earlier check on any node, although the test expects that unless the segment is cached.

**Open.** No fix has been tried, and the test is unchanged.
