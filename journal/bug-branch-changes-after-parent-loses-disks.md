# A branch returns other bytes after its parent has lost two disks

- **Found by** a model tester of the operator's tools.
- **Symptom.** One replica was down while the parent committed and was branched. The other two got empty disks. The parent continued below the fork, and its new
  partial segment overlapped the one that the branch reads. The branch returned the parent's later bytes.
- **Cause.** A reconciliation took its evidence of commits only from the disks. The catalog had proof of one: the fork.
- **Fix.** Each answer in a reconciliation counts as having witnessed `Catalog::find_witnessed_lsn`, the higher of the highest fork and `archive_start_lsn`. A shorter log then
  raises `log_lost`, and `timeline repair` refuses to resume below that LSN.
- **Rejected.** Raising the replica's own `observed_commit`. That pairs an LSN with a term, and a fork has none.
- **Cost.** Such a parent now stops. A repair resumes from the store only if no replica is verified, so the operator must empty the third disk too.
- **Test.** `parent_that_has_lost_a_commit_below_a_fork_stops_until_it_resumes_from_the_store`.
