# A node applied a client's deletion from a bucket copy

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** A node and a `--store` client used one copy. The node deleted its replica of a live timeline, and refused the original afterwards.
- **Cause, fix and cost.** As for [the broken chain](bug-batch-from-copy-breaks-chain.md): a client's batch now stays pending like any other.
- **Test.** `no_node_applies_or_extends_a_batch_from_a_changed_copy`.
