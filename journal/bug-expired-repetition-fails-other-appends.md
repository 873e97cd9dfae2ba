# One repetition of expired bytes gives `before_start` to every queued request

**Found by.** A model tester of gateways and their clients.

**Symptom.** A new append at LSN 10005 gets the permanent reason `before_start` with LSN 8192, even if it commits.

**Cause.** `TimelineQueue::handle_read` passes any error of a comparison to `fail_requests`.

**Fix.** A comparison that finds expired bytes raises the queue's `start_lsn`. The existing rule then rejects only the appends below it, and the opening stays. It has no cost.

**Any other error of a comparison,** as in a store outage, still delayed the timeline's other requests for 10 s, and then failed them. It now fails only the appends of its own call. Once a read
has seen a tick, its call's appends are deferred, and new appends of other calls pass them.

| Option | Result |
|---|---|
| Let any new append pass | Rejected on paper. The Rust client repeats all of a timeline's appends when a result overtakes another, so it would keep repeating while it has new data. |
| Defer at once, and restore after each read | Quadratic. The tester's 6,000 repetitions ahead of 120,000 other appends no longer finished in 60 s. |
| **Defer at a tick** | A new append waits up to 250 ms behind a slow read, and the queue is visited at most four times a second. |

A timeline still has one read at a time, so another call's *repetition* waits for the slow one.

**Tests.** `repetition_of_expired_bytes_fails_alone`, `failed_comparison_neither_delays_nor_fails_the_appends_of_other_calls`, `append_above_the_end_waits_for_the_suffix_of_another_call` and
`fast_comparison_visits_no_later_append`.
