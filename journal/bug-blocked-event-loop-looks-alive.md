# `/healthz` and `/readyz` stayed 200 while the event loop hung

**Found by.** A model tester of the broker part.

**Symptom.** Two log nodes blocked in a write to their event logs. Nothing committed, both endpoints answered 200, and `status` said
unknown.

**Cause.** Another thread answered with a constant, and the health monitor sent no report when the loop did not answer.

**Fix.** The loops of log nodes, page servers and brokers record their ticks, and both endpoints answer 503 after 10 s without one.
Once an inspection has timed out, a node reports `event_loop_stalled`, which takes it out of the quorum count.

**Cost.** A supervisor with a liveness probe now restarts such a process.

**Test.** `blocked_event_loop_fails_liveness_and_readiness` and `blocked_event_loop_is_reported_until_it_ticks` in `service`.
