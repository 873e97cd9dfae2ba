# A mismatch kept a lagging replica out of the quorum

- **Found by** a model tester that reviewed the core. No release has the bug.
- **Symptom.** A replica with `segment_mismatch` was behind its peers' trim point. With one peer down, nothing committed.
- **Cause.** Catch-up had to replace the log, which might hold the only correct copy, so it waited for the operator.
- **Fix.** Once commits need the replica, it [detaches](bug-uncompared-log-discarded.md) its segments. The node keeps the finding on the
  timeline, and uploads its bytes once the object is removed.
- **Cost.** The replica's state then has no alarm. Health still names the timeline and the segment.
- **Tests.** `lagging_replica_detaches_a_mismatched_segment_and_joins_the_quorum`,
  `detached_segment_that_differs_keeps_the_alarm_until_the_object_is_removed`.
