# A queued append overtook one that had timed out

**Found by.** A model tester of the clients, in the Node example. The Python package had the same mistake between threads.

**Symptom.** `append(first)` timed out, the queued `append(second)` succeeded at its LSN, and the repetition gave `second;first;`.

**Cause.** After a failure the writer continued at the unchanged end LSN, where the log may already have the failed bytes.

**Fix.** A writer remembers its failed append, and accepts only those bytes until they have committed. Node also rejects every append that was queued before the
failure, even with equal bytes, which would count as the repetition. Python's threads have no order, so there the other bytes get a transient error, and the
documented retry loop of each thread still ends. After a permanent error, other bytes get that error again, so a fenced writer stays fenced.

**Cost.** Node copies each record once. A program that dropped a timed-out record and went on now gets errors: it must repeat the record, or open the timeline again.

**Tests.** `examples/node/client.test.js`, and `test_failed_append_precedes_every_other` in `clients/python`.
