# A recovery lifted the fence of an external consumer

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After the recovery, a fenced claim streamed from all three replicas.
- **Cause:** The first start reset every stream claim, although only those of page servers depend on the bucket. The recovery also
  reverted `set-consumer`.
- **Fix:** Only timelines of shards lose their claim. At equal membership versions, the later catalog's entry wins.
- **Cost:** None.
- **Test:** `recovery_forgets_uploads_and_checkpoints_but_keeps_the_state_of_an_external_consumer`,
  `change_of_a_consumer_survives_in_either_order`.
