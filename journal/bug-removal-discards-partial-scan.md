# A removal discards an unfinished scan for missing segments (open)

- **Found by** a model tester of that scan. 0.4.0 has none.
- **Symptom.** One timeline lacked a segment, and another's listing hung. `node remove` retired the dead node with the only copy, and named no timeline.
- **Cause.** `inspect_silent_node` drops the results so far at `--stall-timeout`, and goes on.
- **No fix was tried,** for lack of time. The scan could return its partial result at the deadline.
- **Test.** `known_issue_removal_retires_a_dead_node_if_its_scan_times_out`.
