# A recovery deletes the backup's log although the backup lacks its snapshot

- **Found by** a model tester of the operator's tools.
- **Symptom.** A backup copied the catalog last, just after an expiry. The started nodes deleted the expired segments, the only source of the missing snapshot, and past pages failed for good.
- **Cause.** The recovery took `archive_start_lsn` from the restored catalog, and never looked for its snapshot.
- **Fix.** Each member of a timeline with pages and expired log finds all objects of that snapshot, or builds it from an earlier one and the log. If it can do neither, it commits an LSN at which
  the store has one. `docs/retention.md` has the order.
- **Wrong guess.** Lowering `archive_start_lsn` looked sufficient. A branch that was created after the expiry has that LSN in its entry, and a deleted parent's log would still go. So the recovery builds.
- **Cost.** A few requests for each such timeline in each run, and one replay of the expired log where a snapshot is missing. A node that is no member learns of a changed LSN only in its second run.
- **Tests.** `page_server::live_backups::`, with `catalog/`, `checkpoints/` and `segments/` from before or after two expiries and two forks, and with single files shuffled.
