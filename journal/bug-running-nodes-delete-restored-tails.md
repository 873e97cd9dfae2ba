# Running nodes deleted a restored backup's tail objects

- **Found by** a model tester of the operator's procedures.
- **Symptom.** A bucket was restored under running nodes, which had rewritten their tail objects since the backup. They deleted all of the backup's objects
  before they noticed the restore. After the recovery, 7 to 10 of 20 timelines with no write since the backup were unreadable.
- **Cause.** A listing deleted every unreferenced object of the current generation, although it lacked the referenced ones. Older generations were
  kept only from the second such listing.
- **Fix.** A listing deletes nothing while a referenced object is suspect or missing. A node without any, such as a former member, is stopped by
  its [write counter](bug-outdated-copy-trims.md), which it reads before each deletion.
- **Cost.** By construction: one small GET for each deletion. While a node has a lost object, the remains of its failed PUTs and DELETEs stay.
- **Limit.** A node that misses no object still deletes if the backup has its last counter, or if that read fails:
  `known_issue_former_member_deletes_the_tail_objects_of_a_recent_backup` shows the deletion.
- **Test.** `running_nodes_keep_restored_tail_objects_while_their_own_are_missing`. The read before a deletion has no test of its own.
