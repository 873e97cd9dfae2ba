# Store requests timed out while they waited for a connection (narrowed)

- **Found by** a model tester of the [limit on parallel requests](bug-uploads-exhaust-descriptors.md), whose regression it was.
- **Symptom.** With 1,024 descriptors and 2 s per segment request, nodes reported a failing store. A burst's uploads took about 30 s, against 10 s on 0.4.0.
- **Cause.** A node started up to 256 uploads, and their reads, on 128 connections. A request's timeout includes its wait for one.
- **Fix.** A node starts at most half as many uploads as it has connections. The others wait in the upload queue, which has no timeout and slows writers.
- **Rejected.** Starting the timeout after the wait would leave a request unbounded behind hung ones, and the erasure of deleted timelines relies on that bound (`get_max_write_duration`).
- **Cost.** Below 4,096 descriptors, fewer uploads overlap. With 1,024, 2 s per request and 100 segments a second for 10 s, in one run each on a busy machine: 40 logged timeouts and 2 lease changes before, none after, and the longest upload lag grew from 5.4 to 6.8 s.
  The first limit was a quarter. A model tester of that change showed a burst of 3,072 segments at 1.5 s per PUT taking 43 to 49 s, against 7 s on 0.4.0. It now takes 27 s (one run), so a larger burst still misses the 30 s.
  With half, another model tester's burst of 1,152 segments at 2 s for every request logged 60 to 108 timeouts of comparisons again, against none with a quarter.
  No share avoids both. Half is kept, because a repeated comparison breaks no time limit that a quarter keeps. No test shows those timeouts.
- **Tests.** `burst_of_uploads_leaves_store_connections_for_other_requests`, `known_issue_burst_misses_the_upload_limit_with_few_parallel_uploads`.
