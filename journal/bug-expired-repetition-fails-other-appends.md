# One repetition of expired bytes gives `before_start` to every queued request

**Found by.** A model tester of gateways and their clients.

**Symptom.** A new append at LSN 10005 gets the permanent reason `before_start` with LSN 8192, even if it commits.

**Cause.** `TimelineQueue::handle_read` passes any error of a comparison to `fail_requests`.

**Open.** No fix has been tried. Only the compared append should fail.

**Test.** `known_issue_failed_comparison_fails_the_other_appends_of_its_timeline`. It fails if the read succeeds.
