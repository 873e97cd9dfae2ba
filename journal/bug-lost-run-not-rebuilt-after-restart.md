# A lost run was never rebuilt if the server crashed soon after it found the loss

- **Found by** a model tester of the core.
- **Symptom.** A server fell back to an older manifest, claimed the shard, and was killed before its next checkpoint. After the restart it served the overwritten page, with health `ok`.
- **Cause.** Log nodes announce no bytes that a reported checkpoint has covered, so a fallback wakes every timeline. Only the process's memory recorded the fallback, and its claim was a complete manifest.
- **Fix.** The nonce of such a claim starts with `WBFB`, and each later claim inherits that and wakes every timeline. Once each of them has caught up and a checkpoint has committed, the owner claims the shard again without the mark.
  A claim after a reverted position or a diverged chain is marked too.
- **Option not taken.** A new field would need a format level, so the fix would wait for `cluster upgrade`. Version 0.6.0 reads a marked manifest, but its own claim drops the mark.
- **Cost.** One more claim for each rebuilt shard. While one of its timelines has no source, every load of the shard wakes all of them.
- **Tests.** `fallback_is_replayed_by_each_owner_until_a_checkpoint_has_its_log`, `manifests_of_a_fallback_stay_marked_until_a_claim_removes_the_mark`.
