# A node without its catalog cache applied a copy's batches

- **Found by** a model developer, by reading.
- **Symptom.** After a warm restart on a changed copy, the node deleted a replica whose timeline only the copy had deleted.
- **Cause.** Without a cache the catalog is loaded from the store, and a warm restart applied it before any cross-check.
- **Fix.** The flag file `catalog/unconfirmed` marks such a catalog. The node cross-checks its store before it applies it. A start
  that finds the flag discards the cache, so neither a supervisor's retry nor a corrected `store` uses the copy's batches.
- **Cost.** That start waits up to 5 s for its peers.
- **Tests.** `node_without_its_catalog_cache_applies_no_deletion_from_a_changed_copy`.
- **Still open.** If no peer denies the store within 5 s, the node trusts it. So it does after a crash between the writes of the
  cache and the flag.
