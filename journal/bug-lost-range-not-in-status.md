# Health was ok while a lost range stopped a page server

**Found by.** A model tester of the known bugs.

**Symptom.** After a bucket's recovery, `page get` failed permanently, and both status commands said ok.

**Cause.** A page server reported only the loss of every log node, and a replica reported no failed read.

**Fix.** `stream_stalled` names each owned timeline that waits at one LSN for 10 s. It follows the position, because each subscription
is accepted before its read fails. `reads_failing` names each timeline whose reads fail on a replica for 2 s, with the error. A tenant
gets both for its own timelines, without the detail.

**Cost.** A page server visits its streams once per report.

**Test.** End-to-end `stalled_stream_is_shown_only_on_its_own_timeline` and `failing_reads_are_shown_until_the_segment_returns`.

**Open.** The stalled page server resubscribes without a backoff, about 65 times a second.
