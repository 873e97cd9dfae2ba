# A deletion in a bucket copy swept the segments of the original

- **Found by** a model tester of the object store.
- **Symptom.** One node read a timeline's deletion from a copy. Its second sweep, 30 s later, ran on the original and deleted all 15
  segments of the live timeline.
- **Cause.** The node applied an [unverified batch](bug-batch-from-copy-breaks-chain.md), and a sweep did not check which store it ran on.
  The hourly sweep loaded its own, unverified catalog.
- **Fix.** The batch stays pending. Each round of deletions of segments or of a removed node's tails first finds the catalog position in
  the store, and the hourly sweep uses the node's verified catalog.
- **Cost.** One ranged GET per round of up to 100 timelines.
- **Tests.** `store_that_lacks_the_last_applied_batch_is_neither_extended_nor_swept`, `no_node_applies_or_extends_a_batch_from_a_changed_copy`.
