# After a primary's crash, a store outage stopped all commits

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** No commit returned until the store did.

**Cause.** A crash moves the slot back to the last checkpoint. `ingest` compared all WAL from there, and the log nodes read its
trimmed part from the store.

**Fix.** `ingest` keeps an XXH3-128 of each MiB that it has appended or verified. It reads the timeline only where it has no hash,
or the primary's differs.

**Cost.** One hash of all WAL, and at most 4 MiB of memory. The effect on throughput was not measured.

**Test.** `postgres::ingestion::commits_resume_after_a_crash_without_the_stored_segments`.

**Rejected or open.** An `ingest` that started after the last checkpoint lacks the earlier hashes, and still waits:
`known_issue_new_ingest_needs_the_store_after_a_crash_of_the_primary`. Skipping that WAL would accept a primary that was rolled
back.
