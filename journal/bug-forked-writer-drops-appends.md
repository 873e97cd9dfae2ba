# A Python `Writer` that crossed a `fork` acknowledged appends that the log lacked

**Found by.** A model tester of the clients, from public reports about gRPC and `fork`.

**Symptom.** Four forked workers appended one record ten times each. All 40 calls succeeded, and the log had 10 records. A worker's first call could also hang.

**Cause.** Each process had a copy of the term and the end LSN, so the gateway took the later workers' appends for repetitions. The hang was in the inherited channel.

**Fix.** `Gateways` records its process id, and every call from another process raises `RuntimeError`. `append` checks before it takes its lock, which another thread
can hold at the fork. `close` leaves inherited channels alone. Reopening the channel in the child was no option: the copies of the position would remain.

**Cost.** One `getpid` for each call. A program that forks and uses the client only in the child, as a daemon does, must now create it after the fork.

**Test.** `test_forked_process_cannot_use_the_writer` in `clients/python`.
