# A hung directory store exhausted the blocking pool

**Found by.** A model tester of the object store.

**Symptom.** After 50 s of a hung file system under the store, no replica could read its own disk.

**Cause.** A timeout abandons a request but not its blocking thread, and disk reads use the same 512 threads.

**Fix.** A store uses the caller's pool for at most 32 requests, and an abandoned one keeps its permit. Further requests run on a
separate pool of 256 threads. After a timeout they first wait for a free thread, so that their bodies do not accumulate in its
queue.

**Cost.** Each request still leaves an empty task in that queue until the hang ends.

**Test.** `directory_threads::tests::hung_requests_leave_the_blocking_pool_of_the_caller_free`.

**Rejected or open.** Using only the separate pool: tokio's simulated clock does not wait for another runtime's threads, and a
test of the sweeps needs it to.
