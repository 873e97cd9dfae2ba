# A holder without verifiers stopped its writer

Found by a model tester of the object store paths.

**Symptom.** While two of three nodes lacked the store, the third uploaded its backlog again and again, and appends failed after
116 MiB.

**Cause.** A verification timeout failed the upload, but each repeated PUT counted as a success. The holder took the store for
slow, and limited the writer to the advance of `uploaded_lsn`, which was zero.

**Fix.** There is no backlog limit while the last verification has failed. Until any verification succeeds, only a timeline's
first waiting segment is uploaded again, and the others repeat their verification.

**Cost.** After verifiers return, a segment that is really missing waits up to one more timeout of 10 s.

**Tests.** `holder_without_a_verifier_neither_repeats_its_backlog_nor_stops_the_writer`,
`failed_verification_lifts_the_limit_although_puts_succeed`.
