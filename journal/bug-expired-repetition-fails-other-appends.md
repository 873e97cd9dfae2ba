# One repetition of expired bytes gives `before_start` to every queued request

**Found by.** A model tester of gateways and their clients.

**Symptom.** A new append at LSN 10005 gets the permanent reason `before_start` with LSN 8192, even if it commits.

**Cause.** `TimelineQueue::handle_read` passes any error of a comparison to `fail_requests`.

**Fix.** A comparison that finds expired bytes raises the queue's `start_lsn`. The existing rule then rejects only the appends below it, and the opening stays. It has no cost.

**Open.** Any other error of a comparison, as in a store outage, still fails the timeline's other requests. They get `unavailable`, and clients repeat them.

**Tests.** `repetition_of_expired_bytes_fails_alone`, and `known_issue_failed_comparison_fails_the_other_appends_of_its_timeline` for the remainder.
