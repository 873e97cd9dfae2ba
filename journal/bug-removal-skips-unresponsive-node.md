# A removal skips an unresponsive node with a segment's only copy (open)

- **Found by** a model tester of the last changes. It is no regression: earlier builds never waited.
- **Symptom.** `node remove` refused with "only copy". Repeated while the node was paused, it succeeded, and only listed the node as unreachable. Once that node stopped, the segment was unreadable.
- **Cause.** `wait_for_comparisons` treats a failed first request like an empty list of timelines.
- **No fix was tried,** for lack of time. A dead node must stay removable, but the command could say that the node was not checked, and that its disk must be kept.
- **Why the change is kept.** The [wait](bug-removal-ignores-detached-segments.md) still protects every node that answers.
- **Test.** `known_issue_removal_skips_a_paused_node_with_the_only_copy_of_a_segment`.
