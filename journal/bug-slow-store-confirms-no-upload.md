# No upload counted on a store that needs a raised `store_timeout`

**Found by** a model tester of the fixes to the catalog and the store. The fix in bug-silence-confirms-segments.md had caused it.

**Symptom.** With `--store-timeout 10s` and 6.5 s for each request, `uploaded_lsn` did not rise within 120 s, so nothing could be trimmed. 0.6.0 needed 15 s.

**Cause.** A verification round ended after 6 s, which covers a verifier's read only at the default timeout. Such silence used to pass.

**Fix.** A round for a segment lasts a second longer than `store_timeout`, and at least 6 s. The case needs 20 s. The rounds for manifests and counters keep their 6 s, as in 0.6.0.

**Cost.** With a raised `store_timeout`, a node waits up to 5 s longer for silent peers.

**Test.** `segment_counts_after_a_read_that_only_a_raised_store_timeout_permits`.
