# A lost `Publish` reply lost `is_new_session`

**Found by.** A model tester of the broker part.

**Symptom.** After a broker restart, the repeated call answered false, and the publisher never sent its idle timelines again.

**Cause.** Only the call that opened the session had the flag.

**Fix.** Every reply has a `session_id`. The flag alone cannot be repaired: a publisher without timelines that got the first reply, and one
with timelines that did not, send the broker the same two calls.

**Cost.** A publisher must compare the id, or publish everything after a failed call. One that reads only the flag still has the fault. The
Rust client does not use this call.

**Test.** `session_id_shows_a_restart_after_the_first_reply_was_lost` in `broker`.
