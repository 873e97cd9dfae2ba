# One late PUT made a recovery revert every policy and limit

- **Found by** a model tester of the catalog.
- **Symptom.** A batch that no disk had landed in a bucket after its restore. The recovery kept the backup's policy of 2 s instead of `unlimited`, and dropped a limit.
  Without `store adopt`, it also marked all three intact disks as damaged.
- **Cause.** A recovery joins the chain to such a batch, by giving its own last batch the id of the lost predecessor. The joined batch then counted as an ordinary commit, so the
  content version rose above every disk's although the chain lacked their changes. And the borrowed id seemed to prove that the store had a disk's position.
- **Fix.** The joining batch sets `recovery_version` to the last joined version. Batches up to it keep the content version, and the chain stays in its recovery. A position whose batch
  has a `recovery_version` above its own version counts as lost.
- **A wrong first design.** With that alone, any disk outranks the joined batches, and so does the backup itself in `store adopt`. After a backup with a gap and the loss of every disk,
  that would have reverted acknowledged policies. So a recovery reads the batches above a disk's version, and keeps the entries that they set (`LaterCommits`).
- **Cost.** One read for each version by which the chain is ahead of a disk that is not outdated. No format has changed.
- **Test.** `joined_batch_reverts_nothing_and_is_not_reverted`.
