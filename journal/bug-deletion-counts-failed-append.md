# A deletion can count an append that failed (open)

**Found by.** A review of the known bugs.

**Symptom.** A timeline is deleted while an append has reached one replica. `appended_bytes` includes that append.

**Cause.** The catalog takes the highest end among two verified reports.

**Why no report can fix it.** Take two runs in which replica 1 ends at 600, replica 2 at 500, and replica 3 is down. In the first, replica 3 has 600 too, so the append was acknowledged, and must count. In the second it has 500.
The catalog receives the same reports in both. Waiting for replica 3 breaks the promise of an answer beside one dead node, and correcting the total later makes it fall.

**Other options.** Commit LSNs miss the last acknowledged append in the first run. A seal before each deletion would commit the tail, so the append would still count although its writer has seen a failure.

**Test.** `known_issue_deletion_counts_an_append_that_reached_one_replica`.
