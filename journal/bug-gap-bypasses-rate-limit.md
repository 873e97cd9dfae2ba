# One empty append exempted a writer from its rate limit

**Found by.** A model tester of the replication part.

**Symptom.** After an empty append at LSN 2^60, up to 128 MiB committed in 5 s at a limit of 1 MiB/s.

**Cause.** Bytes below the end of a gap counted as charged, although a gap is charged at most one bucket.

**Fix.** A replica keeps what it has charged for the gap as a balance, and charges the bytes that the writer fills beyond it. They also
count for the limits of slow consumers and batches.

**Cost.** A writer that must refill a restarted replica does so at its tenant's rate.

**Test.** `false_gap_does_not_exempt_a_writer_from_its_rate_limit` in `core`.
