# Failing listings blocked catalog loads

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** While only listings failed, `timeline list --store` failed and a page server did not start.
- **Cause.** A load needed the listings of the snapshots and of the batches.
- **Fix.** It goes on without a snapshot, and confirms the end of the chain with `confirm_absence`.
- **Cost.** A second per load or confirmation while listings fail. If they hang, their timeout is added.
- **Test.** `catalog_is_loaded_and_refreshed_while_listings_fail`.

## Shards

- **Symptom.** The page server then registered, but loaded and claimed no shard. Its write probes passed, so it also kept those shards.
- **Cause.** Only a listing tells the end of a manifest chain from a gap that a lifecycle rule has made, and a claim in a gap deletes live runs.
- **Fix.** Only deletions wait for the listing. Any complete manifest and the log after it give exact pages, so a load accepts a second of
  404s, and a claim relies on its conditional create. A claim that a later listing finds in a gap ends, and the shard is loaded from the true end.
- **Cost.** A second per load while listings fail, or two more store timeouts if they hang. Merged runs stay in the store until listings return.
  After a claim in a gap, the shard replays from the true end's position, which may be lower, out of the stored log. The fallback from a
  manifest with a missing run still needs a listing.
- **Test.** `page_server_loads_and_checkpoints_its_shards_while_listings_fail` and
  `claim_in_a_gap_of_the_chain_deletes_nothing_and_ends_when_listings_return`.

## Moves

- **Symptom.** While listings hung, no follower replaced a dead owner.
- **Cause.** Each move began with a refresh of the catalog, whose listing took the move's whole timeout of 5 s.
- **Fix.** After 2 s the move is planned on the cached catalog. Its commit is conditional, so an outdated plan conflicts.
- **Test.** `follower_replaces_a_dead_owner_while_listings_hang`.
