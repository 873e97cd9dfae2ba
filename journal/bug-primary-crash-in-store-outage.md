# After a primary's crash, a store outage stopped all commits

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** No commit returned until the store did.

**Cause.** A crash moves the slot back to the last checkpoint. `ingest` compared all WAL from there, and the log nodes read its
trimmed part from the store.

**Fix.** `ingest` keeps an XXH3-128 of each MiB that it has appended or verified. It reads the timeline only where it has no hash,
or the primary's differs.

A new `ingest` has no hashes. If a chunk is unreadable for 0.5 s, it continues from the last segment with a commit, abort or prepare
record. That record has the time in microseconds, so a server that was rolled back cannot have written it again.

**Cost.** One hash of all WAL, and at most 4 MiB of memory. The effect on throughput was not measured.

**Test.** In `postgres::ingestion`: `commits_resume_after_a_crash_without_the_stored_segments`,
`new_ingest_resumes_after_a_crash_without_the_stored_segments` and `new_ingest_refuses_a_diverged_copy_without_the_stored_segments`.

**Open.** A new `ingest` still waits if the untrimmed WAL has no such record: `known_issue_new_ingest_needs_the_store_after_a_crash_of_the_primary`.
Take a primary that has crashed, and a snapshot of it that has rewritten the trimmed WAL with other rows of the same size. Their slots and
their untrimmed WAL are equal, so only the store tells them apart. A fix needs the hashes on a disk, and `ingest` has no state directory.

**Attempt.** Skipping every chunk that is unreadable for 0.5 s let that `ingest` stream. It was undone, because it would also accept the snapshot
above, and append its WAL to a log with other rows. That follows from the argument: no test has a copy that differs only in trimmed WAL.

**Second attempt, by argument.** The module could report where its last confirmed run has ended, and ingestion could trust the WAL below that. But a confirmed primary can write beyond the log's end and crash,
a copy can continue the log, and the first can return. Its run was confirmed, and the record that refutes it is the copy's start record, in the trimmed WAL. The same holds after
[a clean restart](bug-clean-restart-needs-store.md) with a new gateway.
