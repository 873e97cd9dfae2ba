# `BatchWriter` denied existing timelines

- **Found by** a model tester of the clients.
- **Symptom.** With `--store` and a tenant's certificate, 20 of 20 new timelines "did not exist". With `--nodes`, a refused lookup was
  reported as `UnknownTimeline`, which means "deleted".
- **Cause.** A client with a store made no lookup, and the result of a lookup was dropped.
- **Fix.** Every `Client::create_batch_writer` looks up unknown ids. A refused lookup fails with `Refusal::Unavailable` and its cause.
- **Cost.** With a store, an id that really is unknown now ends in a `Failed` event, as with `--nodes`, and not in an error of `open_timeline`.
  The load generator retried on that error, because it opens timelines before their creation, and `promises_hold_under_random_faults`
  failed. It now uses `BatchWriter::new`, which makes no lookups and behaves as before.
- **Tests.** `batch_writer_with_a_store_and_no_relay_opens_a_new_timeline`, `refused_lookup_is_not_reported_as_an_unknown_timeline`.
