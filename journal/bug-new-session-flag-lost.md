# A lost `Publish` reply lost `is_new_session`

**Found by.** A model tester of the broker part.

**Symptom.** After a broker restart, the repeated call answered false, and the publisher never sent its idle timelines again.

**Cause.** Only the call that opened the session had the flag.

**Fix.** The flag is in a session's first successful reply, so a quota error no longer consumes it, and in the replies to seven repetitions
of that call. Every reply also has a `session_id`. The id alone was the first fix, and left publishers of 0.4.0 with the fault.

**Cost.** A publisher whose whole state is that one call publishes it up to eight times. Without the bound it would never stop. The Rust
client does not use this call.

**Test.** `repeated_publish_repeats_is_new_session_a_bounded_number_of_times`, `is_new_session_outlasts_a_quota_error` and
`session_id_shows_a_restart_after_the_first_reply_was_lost` in `broker`.

**Open.** A publisher that reads only the flag, and goes on to another call after a lost reply. The broker cannot repair that: a publisher
that got the reply and has only the second call's timelines, and one with more timelines that did not, send the same two calls. The test is
`known_issue_failed_publish_that_is_not_repeated_loses_is_new_session`.
