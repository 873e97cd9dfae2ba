# Running nodes deleted a restored backup's tail objects

- **Found by** a model tester of the operator's procedures.
- **Symptom.** A bucket was restored under running nodes, which had rewritten their tail objects since the backup. They deleted all of the backup's objects
  before they noticed the restore. After the recovery, 7 to 10 of 20 timelines with no write since the backup were unreadable.
- **Cause.** A listing deleted every unreferenced object of the current generation, although it lacked the referenced ones. Older generations were
  kept only from the second such listing.
- **Fix.** A listing deletes nothing while a referenced object is suspect or missing. A node without any, such as a former member, is stopped by
  its [write counter](bug-outdated-copy-trims.md), which it reads before each deletion.
- **Two gaps,** found by a model developer by reading. A failed or slow read of the counter permitted the deletion, and a backup from before the move
  passed if it had the counter. A deletion now needs a successful read of both the counter and the node's catalog version.
- **Cost.** By construction: two small GETs for each deletion. After a failed read, the object stays until the next listing. While a node has a lost object, the remains of its failed PUTs and DELETEs stay.
- **Open.** A backup from between the end of the move and the deletion has both: `known_issue_former_member_deletes_the_tail_objects_of_a_recent_backup`.
  No check can prevent that deletion. If such a backup is restored just before it, the node has written and read nothing that the store lacks,
  so it sees the same as without a restore, where it must delete.
- **Tests.** `running_nodes_keep_restored_tail_objects_while_their_own_are_missing`, `node_deletes_no_tail_object_while_it_cannot_read_its_write_counter`,
  `tail_object_is_not_deleted_from_a_store_that_has_lost_a_catalog_change`.
