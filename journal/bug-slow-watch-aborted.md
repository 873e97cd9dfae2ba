# A slow `Watch` reader got old values, and lost its session

**Found by.** A model tester of the broker part.

**Symptom.** Values were up to 121 s old, and then the broker closed the session.

**Cause.** The in-process client ran only while the transport polled the stream, so backpressure counted as silence and nothing was
conflated.

**Fix.** It runs in a task of its own. A response takes the 1,024 reports that have waited longest, each with its latest value.

**Cost.** One task for each watch.

**Test.** `watch_outlasts_a_reader_that_is_slower_than_the_session_timeout` in `broker`.
