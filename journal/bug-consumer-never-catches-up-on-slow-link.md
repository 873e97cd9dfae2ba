# A consumer never caught up on a slow link

**Found by.** A model tester of the clients.

**Symptom.** At 2 Mbit/s it received nothing in 60 s, with 43 source changes. After the fix: 4 MiB, with 3.

**Cause.** A source that was sending a frame of 1 MiB counted as silent, so its lease was revoked before the frame arrived.

**Fix.** The progress of a slow frame reaches the consumer as an empty batch, which keeps the node responsive.

**Cost.** If only the primary's link is that slow while the timeline catches up, the standby takes over after `stall_timeout` (4
s) instead of 300 ms. A later fix ended that: see bug-catch-up-stays-on-slow-source.md.

**Test.** `log_client::timeouts::frame_that_outlasts_the_session_timeout_is_read` covers the shared session pool.
