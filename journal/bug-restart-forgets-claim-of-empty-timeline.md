# A restart lifted a consumer's fence on a timeline without a writer

- **Found by** a model tester (consumers).
- **Symptom.** Claim 5 subscribed before any writer had opened the timeline. After a rolling restart, the fenced claim 4 streamed again.
- **Cause.** A new claim was stored only if the disk already held the replica.
- **Fix.** An external consumer's claim stores the replica. Manifests fence page servers.
- **Cost.** One small write for each such timeline.
- **Test.** `claim_of_an_external_consumer_is_stored_before_the_first_writer`.
