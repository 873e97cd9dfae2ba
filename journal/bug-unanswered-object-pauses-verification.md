# One unanswered object paused every verification

A model tester of the limits found it by reading.

**Symptom.** While the verifiers failed to read one run, no manifest or run of any shard was verified until the guard's next check, and then the pause began again.

**Cause.** Each round without an answer set `failure_time`, which stands for the whole fleet's silence. One segment did the same to `silence_time`.

**Fix.** An object's round sets neither if another round has had a match in the last 6 s. That object is retried alone. A miss, and the guard's own round, count as before.

**Cost.** If every verifier refuses at once, objects are retried separately for up to 6 s, twice a second.

**Test.** `unanswered_object_pauses_no_other_object`.
