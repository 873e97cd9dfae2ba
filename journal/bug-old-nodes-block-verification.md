# Two nodes of 0.4.0 without the store blocked catalog changes

- **Found by** a model tester of the changes to the object store, by reading. Version 0.4.0 does not have the bug.
- **Symptom.** During the upgrade, two upgraded nodes with the store committed no change beside two old nodes without it.
- **Cause.** Version 0.4.0 sends no `is_store_failing`, so its nodes counted as reading another store.
- **Fix.** The field is optional, and a node that omits it is not counted.
- **Cost.** Beside nodes of 0.4.0, one verifier may suffice, as it does in that release.
- **Test.** `only_a_node_that_reports_a_working_store_can_block_a_batch`.
