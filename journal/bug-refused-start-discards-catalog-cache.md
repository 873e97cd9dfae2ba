# A start on a restored bucket discarded the cache that its recovery needs

- **Found by** a model tester of node start-up, by reading. Reproduced with processes.
- **Symptom.** A node was stopped while it waited for a confirmation of its store, and the bucket was then restored. After one refused
  start, `--recover-store` found no catalog cache and asked for an empty disk.
- **Cause.** A start discarded an unconfirmed cache before it knew that the store could supply another.
- **Fix.** It first checks that the store has the catalog version of its disk.
- **Cost.** None: the load that follows needs the same store.
- **Test.** `refused_start_keeps_an_unconfirmed_cache_for_the_recovery`.
