# A recovery revived a deleted database's name

- **Found by** a model tester of the catalog.
- **Symptom.** After a backup, a database failed over and its current timeline was deleted. The recovery put the name back on the predecessor, with the replaced primary's address.
- **Cause.** `merge_databases` added every entry of either history whose timeline was live. A name that has ended leaves no entry that could outrank the old one.
- **Fix.** An entry is dropped if the other history has no name for its lineage, and knows of a later timeline's deletion that the entry's history lacks. `lineage_gaps`, which
  records those deletions, is now the union of both histories.
- **The same mistake.** The longer history's table also replaced the policies of timelines that only the shorter one had. They now stay.
- **Cost.** None.
- **Tests.** `recovery_revives_no_name_that_has_ended_with_a_later_timeline`, `recovery_keeps_the_policy_of_a_timeline_that_only_the_shorter_history_has`.
