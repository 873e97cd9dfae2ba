# A removal discarded an unfinished scan for missing segments

- **Found by** a model tester of that scan. 0.4.0 has none.
- **Symptom.** One timeline lacked a segment, and another's listing hung. `node remove` retired the dead node with the only copy, and named no timeline.
- **Cause.** `inspect_silent_node` dropped the results so far at `--stall-timeout`, and went on. It also went on if the check of the incomplete timeline itself had failed.
- **Fix.** Every timeline counts as unchecked until a member has answered. The scan ends only after `--stall-timeout` without such an answer, and keeps its results.
  A removal repeats the unchecked timelines, and fails with their ids if they make no progress. Returning the partial result alone would have left the timelines that the scan never reached.
- **Cost.** While any timeline has no member that can check it, a dead node is drained but not removed, unless `--declare-disk-lost` is given. That failure takes up to twice `--stall-timeout`.
- **Second fix.** A model tester of that change removed such a node beside members that all ran 0.4.0, which cannot check. The scan now asks any other log node if no member can.
  Another model tester failed that node's listings, which then counted as a missing feature. They now count as a failed check. Only that tester's script shows it, because it needs nodes of 0.4.0.
  While every running log node is of 0.4.0, the removal is as in that release, plus a logged error.
- **Tests.** `removal_keeps_a_dead_node_if_its_scan_times_out`, `removal_keeps_a_dead_node_while_a_listing_fails`, `removal_asks_another_node_if_no_member_can_list_the_segments`.
