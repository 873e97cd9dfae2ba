# After a recovery, `store verify` seemed to name gaps in intact timelines

- **Found by** a model tester of the operator's tools.
- **Symptom.** It named 22 of 30 timelines whose tail objects a node was still copying from its peers. The manual said that it names gaps, and to delete such timelines.
- **Cause.** The objects were missing, but neither the line nor the manual said that this can be temporary.
- **Fix.** Both say so, and the manual takes the gaps from the recovery's own list. The command still fails meanwhile, because the store is incomplete.
- **Test.** `verification_names_the_timeline_of_a_missing_or_truncated_tail_object` checks the line.
