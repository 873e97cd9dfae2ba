# A recovery revives expired log of a page server's timeline, which can never expire again

- **Found by** a model tester of the operator's tools.
- **Symptom.** A backup in key order had the catalog and snapshots from before an expiry, and the segments from after it. Health stayed critical, no past page was readable, and every expiry failed.
- **Cause.** The recovery reverted the expiry, and a snapshot could be built only from the log that was missing.
- **Fix.** The recovery keeps the expiry, and writes its snapshot from the shard's checkpoint, which lies later. Repeating a patch is harmless, so that snapshot and the log give every page from the
  checkpoint's LSN on. The snapshot records that LSN. Reads below it are refused unless the page is unchanged or the log has its image, and so are those of a branch that forks below it. A later snapshot inherits the LSN until an expiry passes it.
- **Rejected.** The same snapshot without that LSN, which returns later records as past pages. A snapshot at the checkpoint's own LSN, because `archive_start_lsn` is a boundary of a stored segment.
- **What no fix can restore.** Two logs that differ in an expired byte, which a record below the checkpoint overwrites, give the same backup and different past pages. Copying `segments/` first avoids that.
- **Branches.** A branch's checkpoint lacks its inherited pages. The recovery merges it over an earlier snapshot of that branch, or else over one that it builds at the fork from the inherited log.
  The branch's current pages may rest on that inexact snapshot, because its own changes repeat the later records. Those reads bypass the cache, whose keys promise exact pages, until an expiry passes the checkpoint's LSN.
- **Not fixable for a branch.** Its first expiry beyond the fork releases the parent's log. If that also expires before the backup has copied it, two parents that differ in a byte at the fork, which the parent
  overwrites before its checkpoint, give the same backup. The same holds for a record that the fork splits, whose end was only in the branch's expired segment.
- **Cost.** Version 2 of a layer's object. Only such a recovery and the following expiries write it, where 0.6.0 had no snapshot, and 0.6.0 refuses it.
- **Tests.** `backup_in_key_order_loses_only_the_past_pages_below_its_checkpoint`, `backup_in_key_order_keeps_the_pages_of_a_branch_that_expires_during_it`,
  `known_issue_backup_in_key_order_loses_the_pages_of_a_branch_that_expires_with_its_parent`.
- **Prevention was considered again, and not built.** The disks have trimmed those bytes too, so only the store could keep them. A delay between an expiry and its sweep covers only backups shorter than itself, and delays every
  promised deletion. A copy of the branch's first snapshot under `segments/` can be passed by the backup just like the original, because timelines sort by random ids.
