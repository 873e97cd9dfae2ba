# `store verify` compared a bucket with its own catalog

- **Found by:** a model tester of the operator's tools.
- **Symptom:** On a restored bucket it succeeded with "0 segments of 0 timelines".
- **Cause:** The catalog position that it checked came from the store under test.
- **Fix:** Every log node reports its position. A load from the store must reach each, and the tombstone archive must be intact.
- **Cost:** A second load of the catalog.
- **Test:** `verification_needs_the_catalog_version_and_the_answer_of_every_log_node`.
