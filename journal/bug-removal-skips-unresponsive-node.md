# A removal skips an unresponsive node with a segment's only copy

- **Found by** a model tester of the last changes. It is no regression: earlier builds never waited.
- **Symptom.** `node remove` refused with "only copy". Repeated while the node was paused, it succeeded, and only listed the node as unreachable. Once that node stopped, the segment was unreadable.
- **Cause.** `wait_for_comparisons` treated a failed first request like an empty list of timelines.
- **Fix.** For a node that does not answer, the other log nodes look for every timeline's trimmed segments in their stores (`FindMissingSegment`). If all exist,
  the command goes on. Otherwise it waits if the node's address accepts connections, as that of a paused process does.
- **Cost.** A drain or removal of a silent node queries every replica, and sends one listing per timeline and 1,000 trimmed segments.
  The check finds missing objects, not altered ones. Members of 0.4.0 cannot check, and the command says so.
- **Second fix.** A stopped or cut-off node, or a paused one with a full listen queue (found by another model tester), looks like a destroyed one, and was still removed.
  If a segment is shown to be missing, `node remove` now moves its replicas and fails. A check that was only impossible blocked nothing, [until it lost a segment too](bug-removal-discards-partial-scan.md).
  The cost: beside any gap, also one that a recovery has left, the removal of a dead node needs `--declare-disk-lost`.
- **Tests.** `removal_waits_for_a_paused_node_only_while_the_store_lacks_a_segment`, `declared_loss_removes_a_paused_node_beside_a_missing_segment`,
  `removal_keeps_a_stopped_node_with_the_only_copy_of_a_segment`, `declared_loss_removes_a_dead_node_beside_a_missing_segment`.
