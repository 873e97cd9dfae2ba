# Nodes that were restarted on a changed copy applied its batches

- **Found by** a model developer, who checked the argument that two of three nodes cannot recognize a copy.
- **Symptom.** Two nodes had a warm restart with `store` set to a copy in which a timeline was deleted. They applied the deletion in the
  second before their store check ended them, and then refused the original bucket.
- **Cause.** Cross-checks of objects distrust new store settings, but those of catalog batches did not.
- **Fix.** Until a round of cross-checks has confirmed its store without a denial, such a node applies only what another has verified.
- **Cost.** After a bucket move, catalog changes wait for that round: up to 6 s beside a frozen node.
- **Test.** `two_of_three_nodes_apply_no_deletion_from_a_copy_with_another_name`.
- **Remainder.** If no node of the original answers, the two see the same as after a move beside a dead node, and confirm each other.
  `known_issue_two_nodes_apply_a_deletion_from_a_renamed_copy_while_the_third_is_down` shows it. The other run is a move after which a `--store`
  client has deleted the timeline.
