# A batch from a bucket copy broke the original chain

- **Found by** a model tester of the object store.
- **Symptom.** The committer's store name led to a changed copy for 15 s. Back on the original, it wrote a batch whose predecessor
  existed only in the copy. No process could load the catalog afterwards.
- **Cause.** A node held only its own batches pending, and applied any other author's at once. A commit did not check that the store
  had its predecessor.
- **Fix.** `core::catalog::chain::log` keeps every batch from the store pending until it is verified. Pending batches are discarded when
  the store no longer has them, or a relayed batch contradicts them. Each commit, a client's too, first finds its head in the store.
- **Cost.** One ranged GET, and so one store round trip, per commit. A batch that a `--store` client wrote directly is not applied while only
  one node runs. A node that is cut off from all others no longer follows the catalog. If all of its peers changed address while it was
  down, it waits up to 60 s for their links.
- **Tests.** `no_node_applies_or_extends_a_batch_from_a_changed_copy` (simulation; 100,000 seeds pass),
  `store_that_lacks_the_last_applied_batch_is_neither_extended_nor_swept`.
- **Remainder.** A node that registers, or has lost its catalog cache, still trusts its store. Making a registration wait was argued and
  not built: a fleet whose addresses have all changed could never start.
