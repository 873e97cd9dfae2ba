# Catch-up waited until a slow store had answered for every retained segment

- **Found by** a model tester that reviewed the core. No release has the bug.
- **Symptom.** A restarted replica was behind its peers' trim point, store requests took 2 s, and one peer stopped. With 4,096
  retained segments, nothing committed for 22 s.
- **Cause.** Only a failure of the store ended the wait for the comparisons that precede the replacement of the log.
- **Fix.** After 3 s of that wait, the store counts as failing: the replica keeps waiting only while its peers commit without it.
  The tester's script now commits after 1 s.
- **Cost.** A slow store, like a failing one, makes a replica that commits need [detach](bug-uncompared-log-discarded.md) its segments.
- **Test.** `catch_up_waits_for_a_slow_store_only_until_commits_need_the_replica`.
