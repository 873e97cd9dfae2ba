# Generations from a bucket copy made healthy nodes exit

- **Found by** a model tester of the object store.
- **Symptom.** Clones had booted on a copy. One original node later read that copy and announced their generations. Its peers exited as
  displaced, and their disks stayed refused.
- **Cause, fix and cost.** As for [the broken chain](bug-batch-from-copy-breaks-chain.md): the batches now stay pending. A log node does that
  from its first read on, so a warm restart with a wrong endpoint is covered before the node has opened a link.
- **Test.** `no_node_applies_or_extends_a_batch_from_a_changed_copy`, whose copy advances generations.
