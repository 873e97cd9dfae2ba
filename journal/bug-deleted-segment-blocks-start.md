# A segment of a deleted timeline blocked the start of a log node

- **Found by:** a model tester of the changes to the object store. Version 0.4.0 does not have the bug.
- **Symptom:** A node crashed, a timeline was deleted, and all log nodes started at new addresses. That node never became ready.
- **Cause:** It missed the segment that it had last cross-checked, and refreshed its catalog to learn why. The deletion stayed
  unverified, because no node knew the address of another.
- **Fix:** It looks for the deletion in the store's later batches, and applies none of them. Applying them, as a registration
  does, would put a deletion from a changed copy into the node's cache before the copy is refused.
- **Cost:** One read of the missed batches for each missing segment.
- **Test:** `node_starts_alone_after_the_deletion_of_its_expected_segment`.
