# A repeated announcement dropped appends

**Found by** a model tester (history checking).

**Symptom and cause.** A repeated `elected` replaced the pending confirmation without the appends that waited behind it. They got no reply. The Rust client resends, and
was unaffected.

**Fix.** A repetition on the same session keeps them. It has no cost.

**Test.** `repeated_announcement_keeps_the_appends_that_wait_behind_the_first`.
