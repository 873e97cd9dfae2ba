# A replica that missed a consumer change and its reversal kept the old claim

- **Found by** a model tester of the operator's tools.
- **Symptom.** A timeline moved to another consumer and back while one replica was down. That replica then fenced the new consumer.
- **Cause.** A node reset the claim only if the catalog's consumer differed from the stored one.
- **Fix.** The catalog records the version of each timeline's last consumer change. A node resets the claim if that version is above the one
  that its disk reflects, in the write that stores the new version.
- **Cost.** A new section in such batches and in snapshots, about 20 bytes per changed timeline. A committer or snapshot of 0.4.0 omits it,
  which gives the old behaviour.
- **Tests.** `replica_that_skips_a_consumer_change_and_its_reversal_resets_the_claim_once`, `consumer_versions_are_stored`.
- For a lagging peer, see [bug-outdated-claim-inherited](bug-outdated-claim-inherited.md).
