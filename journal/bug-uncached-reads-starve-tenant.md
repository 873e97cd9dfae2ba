# One tenant's uncached page reads starved all others

- **Found by** a model tester of the interfaces. Version 0.4.0 has it too.
- **Symptom.** On a store that took 200 ms for a GET, one tenant kept 8,000 uncached reads with a timeout of 10 s open. Every uncached read of
  another tenant timed out, and the server's rate fell from a possible 640 to under 30 pages a second.
- **Cause.** All reads waited for 128 fetch permits in one FIFO queue. Once the wait reached the timeout, each read got its permit just
  before its deadline, which aborted its request.
- **Fix.** Only one read of each tenant waits for a permit, so tenants are served round-robin, and a lone tenant still gets all 128. The tenant
  is the timeline's, so this also holds without TLS. A read whose remaining time falls to twice the mean recent fetch, or to half of
  what it had on arrival if that is less, moves once to the end of its tenant's queue. It is not refused, since a burst may still drain in time.
- **Cost.** A read that would have got its permit within that margin can now time out, if newer reads keep arriving. Reads of one tenant
  still wait for each other.
- **Second fix.** The margin first followed the longest recent fetch. A model tester of that change made 1% of the GETs take 2.5 s, and 4% of the reads timed out in a queue of 6 s, where none had before.
- **Tests.** `rare_slow_fetches_fail_no_read_in_a_short_queue`, `read_does_not_wait_for_the_queues_of_other_tenants`, `overload_keeps_the_rate_of_successful_reads`.
  `no_read_fails_while_the_queue_is_shorter_than_the_timeout` guards the margin.
