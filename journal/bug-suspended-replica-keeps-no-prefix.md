# A replica with `wrong_store` never passed its peers' trim point

**Found by** a model tester of the core.

**Symptom.** It stayed behind beside two healthy peers, and the timeline stopped at the first peer's failure.

**Cause.** `prepare_reset` kept a prefix only after a failed comparison. A suspended node starts no comparison, so none failed.

**Fix.** It also keeps a prefix whenever `may_compare` is false, which covers a draining node. Keeping one without any condition would be simpler, but a log has only one gap, and every ordinary return would use it. **Cost.** None.

**Test.** `replica_with_a_suspended_store_keeps_its_segment_and_catches_up`.
