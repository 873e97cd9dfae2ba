# A consumer below 8 MiB/s slows no writer further (open)

**Found by.** A model review of the documented limits of 0.4.0.

**Symptom.** A consumer that applies under 8 MiB/s per log node falls behind, and delivery misses its 10 s.

**Cause.** Admission has a minimum rate, so that a consumer never stops commits.

**Failed attempt.** A separate, lower minimum for consumers, in the tests' fleet of real writers and log nodes, with 256 busy timelines of one writer and records of 16 KiB:

| Minimum | Admitted | Longest time without a commit on a timeline, in 20 s |
|---|---|---|
| 8 MiB/s | 8,192 KiB/s | 2.0 s |
| 1 MiB/s | 1,030 KiB/s | 16.0 s |
| 64 KiB/s | 659 KiB/s | 19.9 s |

The writer's backlog then outlasts its timeout of 10 s, so a slow consumer would fail appends. The change also had no effect on 32 sessions, which committed
20 MiB/s at every minimum, because each session's least grant is 128 KiB. A fix needs smaller grants, and a writer's backlog that follows the granted rate.

**Tests.** `known_issue_slow_consumer_slows_no_writer_below_8_mib_per_second`, `known_issue_many_sessions_exceed_the_rate_of_a_slow_consumer`.
