# A page server that was limited by its checkpoints slowed no writer

- **Found by** a model tester of limits.
- **Symptom.** Writers offered 24 MB/s to a server that could upload 14 MB/s. Every append was acknowledged, and over 99% of the reads timed out.
- **Cause.** Backpressure ended once a checkpoint had been pending for 3 s, which was meant to detect an outage. At `memory_limit` that age is the memory divided by the upload rate.
- **Fix.** Backpressure lasts while any part or manifest was stored in the last 10 s. It starts before a timeline pauses: once a checkpoint is slow, and the owned shards use 3/5 of their memory.
- **Cost.** An outage that fills the memory slows writers for up to 10 s instead of 3.
- **Wrong guess.** With the first half alone the case passed, but 675 reads timed out in its first 40 s, because the log that waits beside a pause takes that long to replay.
- **Result.** No read failed, the slowest took 5.2 s, and 12.8 MB/s were acknowledged in the last 20 s (one run, load average 130 on 32 cores).
- **Remainder.** Writers are [not slowed below 8 MiB/s](bug-slow-consumer-below-minimum-rate.md) per log node.
- **Tests.** `old_checkpoint_slows_the_writers_and_is_no_failure_while_any_write_succeeds`, `slow_checkpoint_slows_the_writers_before_a_timeline_pauses`.
