# `store verify` reported a complete store as damaged

- **Found by** a model tester of the operator's tools.
- **Symptom.** If a timeline was deleted during the check, the command named its segments as missing. If a replica moved during the query of positions, it said that a node did not report the timeline.
  A check of a large bucket takes hours, so on a fleet in use it could never pass.
- **Cause.** It took the timelines and their members from the catalog once.
- **Fix.** It reports a timeline's problems only if a refreshed catalog still has the timeline, and repeats a query with the current members. If the refresh fails, every problem is reported.
- **Cost.** Problems of segments and checkpoints are kept in memory, and printed at the end.
- **Tests.** `verification_ignores_a_timeline_that_is_deleted_during_it`, `verification_follows_replicas_that_move_during_it`.
