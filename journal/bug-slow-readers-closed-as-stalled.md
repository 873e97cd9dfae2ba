# A node closed readers on a slow link as stalled

**Found by.** A model tester of the clients and connectors. 0.4.0 fails too.

**Symptom.** Eight readers of one tenant shared a link of 20 Mbit/s. Seven failed with "no response within 10s", and nodes closed 55 sessions.

**Cause.** The readers filled their tenant's share of memory. The stall check then counted only whole batches as progress, and a batch of 1 MiB took over 2 s.
The client lost the cause of a closure as soon as its next session opened.

**Fix.** 4 KiB of output are progress, on framed and gRPC sessions. The check retries a blocked framed write itself, because the poller reports a socket as
writable only after a third of its buffer has drained. A read's error names the cause of the closure; that part has no test.

**Cost.** Slow readers keep their tenant's share full, which delays its fast readers. A gRPC session is measured by its whole connection, so a stalled one beside
busy calls ends after a minute instead of 2 s. With a full share, a batch that needs over a minute still ends its session.

**Tests.** `full_account_ends_a_slow_reader_only_after_it_stops_reading`, `output_within_one_batch_is_progress_for_a_minute`.
