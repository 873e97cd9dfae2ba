# Slow readers of trimmed log exceeded the pipelining limit, and failed

**Found by.** A model tester who reviewed the last fixes. 0.4.0 fails too.

**Symptom.** 12 `timeline read` processes shared 10 Mbit/s, and read a trimmed range from a store with a latency of 50 ms. All failed, and nodes closed 78 sessions.
After the fix, none failed and no session was closed.

**Cause.** A session's backlog counted only active local reads, so it was dropped while all its reads waited for the store. Store reads were also exempt from their own
limit. A session thus started its whole window within one round trip to the store, and the responses filled the account.

**Fix.** A session has one backlog for local reads and one for store reads. Active store reads are exempt only from the limit of local ones.

**Cost.** One tenant pipelines 16 MiB of store reads on a node instead of 22. While those hang, a session that has a large one in progress starts no other store read.
Throughput was not measured.

**Test.** `pipelining_limit_covers_reads_of_trimmed_log`.
