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

**Open.** A publisher that reads only the flag, and goes on to another call after a lost reply. Take one publisher that gets every reply and
answers each flag with its whole state, and another with more timelines that loses every reply with the flag and sends the same calls as
updates. The broker receives the same from both. It must clear the flag after some call, or the first never stops publishing, and the second
then gets that reply. The test is `known_issue_failed_publish_that_is_not_repeated_loses_is_new_session`.

**Attempt.** Counting a call with the same timelines and other progress as a repetition covered a periodic publisher's lost reply. It also gave
every such publisher seven false flags without any fault, where 0.4.0 gives none, and failed
`publication_is_ordered_by_sequence_and_can_be_withdrawn`. It was left out.

**Ended in 0.6.0.** The two runs differ once the request says which session the publisher knows. The flag is now "`known_session_id` is not the session's id",
and the counting of repetitions is deleted. A request without the field always gets the flag. Refusing it would have broken the publishers that compare
`session_id`, as the manual of 0.5.0 tells them to, and a flag for only the first reply would have kept the fault. The test is
`is_new_session_outlasts_any_number_of_lost_replies`, which replaces the first one above and the known issue's.
