# A rebuilt replica inherited a claim from before `set-consumer`

- **Found by** a model developer, by reading.
- **Symptom.** After a consumer change and its reversal, an unverified replica copied the old claim from a peer that had applied
  neither, and kept it.
- **Cause.** It compared only the consumers' ids.
- **Fix.** A state carries its node's catalog version, and a claim from before the last consumer change is ignored.
- **Cost.** A few bytes per state of a timeline with an external consumer. A peer of 0.4.0 sends no version, which gives the old
  behaviour.
- **Tests.** `replaced_disk_inherits_no_claim_from_before_a_reversed_consumer_change`.
