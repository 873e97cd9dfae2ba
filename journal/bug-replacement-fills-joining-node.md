# A replacement briefly makes its joining node refuse appends (open)

- **Found by** a model tester who reviewed the fleet fixes.
- **Symptom.** Each copy of a checkpointed segment of 60 MiB made a node with a budget of 64 MiB report `appends_refused` for about a second. No append failed.
- **Cause.** [Only bytes that cannot be offloaded must fit](bug-large-replica-blocks-replacement.md), but a copy reaches the disk before it is offloaded.
- **Fix.** Not attempted. That rule stays, because without it such replicas were never replaced. Fetches could pause above 3/4 of the budget.
- **Test.** `known_issue_replacement_copies_more_than_the_joining_node_has_free` shows that the copy begins, not the refusal.
