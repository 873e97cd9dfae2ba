# After a crash and a missed term, catch-up needs the store (open)

**Found by** a model tester (review of the repeated comparison), in the case of [a related bug](bug-crash-comparison-needs-store.md).

**Symptom.** A node crashed directly after a commit, its peers offloaded those bytes, and a new writer committed 100 more. The node returned during a store outage and stayed in
its old term. After one peer stopped, nothing committed until the store was back. Every run shows it now. Version 0.4.0 showed it in 1 of 3 runs, and a build without the repeated comparison in 1 of 4.

**Cause.** The donor has pruned the old term from its history, so the logs match only up to the replica's confirmed commit, which the crash has set back by up to 5 s. The donor reads from there,
even if the fetch names the log's end. The replica commits no uncompared byte, so no report of a commit can raise that LSN.

**Attempt.** Fetching from the log's end after a refusal does not help, for that reason. Matching logs without a common term would change the rule for truncation, and was not tried.
The repeated comparison stays: it prevents a wrong answer, while this wait loses nothing and ends with the outage.

**Test.** `known_issue_catch_up_after_a_crash_and_a_missed_term_needs_the_store`.
