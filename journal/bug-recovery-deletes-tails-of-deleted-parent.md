# A recovery deletes the tail objects that hold a branch's inherited bytes

- **Found by** a model tester of the operator's tools.
- **Symptom.** A backup from before `cluster upgrade` had a timeline's bytes in a tail object. That timeline was then branched and deleted. After the recovery the
  branch was unreadable, and the started nodes deleted the tail objects.
- **Cause.** The recovery, the deletion of tail objects, the scrubber and `store verify` each decided which log is needed. All but the last asked only for live timelines.
- **Fix.** All four ask `Catalog::find_needed_log`, which covers the retained log of a deleted timeline. The recovery converts the tail objects within that log. It also keeps the
  replicas and detached segments of a deleted parent, because a node that has missed the deletion may have the last copy.
- **Cost.** With a retained log in the catalog, each recovery lists the tail objects once.
- **Tests.** `branch_of_a_deleted_parent_is_recovered_from_the_tail_objects_of_an_earlier_backup`. No test covers the node that has missed the deletion.
- **A false lead.** `require_last_counter` was documented to precede deletions, and had no caller. It had guarded the earlier deletion of tail objects. Each deletion of log now rests on a catalog position or a
  replacement in the same store, so it was removed.
