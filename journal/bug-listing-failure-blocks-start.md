# Failing listings blocked catalog loads

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** While only listings failed, `timeline list --store` failed and a page server did not start.
- **Cause.** A load needed the listings of the snapshots and of the batches.
- **Fix.** It goes on without a snapshot, and confirms the end of the chain with `confirm_absence`.
- **Cost.** A second per load or confirmation while listings fail. If they hang, their timeout is added.
- **Test.** `catalog_is_loaded_and_refreshed_while_listings_fail`.
- **Still open.** The page server now registers, but loads and claims no shard. In one run manifest N + 1 was never written. In another it
  has expired, and later ones exist at an unknown distance. Only a listing tells them apart, and a claim in the second run deletes live runs.
  Test: `known_issue_page_server_loads_no_shard_while_listings_fail`.
