# One corrupt GET response was taken for a corrupt object

- **Found by** a model tester who checked request histories.
- **Symptom.** With one inverted bit in one response, a page read failed as `DATA_LOSS`, and a starting log node and page server exited.
- **Cause.** A checksum mismatch became `StoreError::Corrupt`, which is permanent, and nothing read the object again. The
  comparison after a conditional create had the same mistake: it reported `Mismatch` after one differing response.
- **Fix.** `retry_corrupt_read` makes three attempts at batches, snapshots, archive blocks, counters, segments, tails, manifests, run
  indexes and blocks. A differing object is read twice before `Mismatch`.
- **Cost.** A corrupt object costs two more GETs and 40 ms. A lost race for a batch or manifest costs one more GET.
- **Tests.** `one_corrupt_response_fails_no_read_and_no_repeated_upload`, `fleet_reboots_and_serves_pages_although_each_first_get_is_corrupt`.
- **Not changed.** A cache that keeps a damaged body cannot be told from a damaged object.
