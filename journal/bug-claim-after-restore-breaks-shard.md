# A shard handover after a bucket restore destroyed the shard

**Found by.** A model tester of the operator part.

**Symptom.** SIGTERM in step 1 of the recovery moved shards. The claimant left a gap in the restored chain and deleted the backup's runs,
and 3 of 6 timelines served no page.

**Cause.** A claim built on the view in memory, without finding that manifest in the store. A commit checked only that its predecessor's key
existed.

**Fix.** A view carries its manifest's digest. Every claim, commit and deletion first finds that manifest with that digest.

**Cost.** One GET for each claim, beside its listing.

**Test.** In `remote-store`,
`checkpoints::tests::lost_objects::claim_waits_for_its_predecessor_and_fails_once_the_store_has_passed_a_check`.
