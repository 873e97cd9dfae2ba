# Catch-up waited until a slow store had answered for every retained segment

- **Found by** a model tester that reviewed the core. No release has the bug.
- **Symptom.** A restarted replica was behind its peers' trim point, store requests took 2 s, and one peer stopped. With 4,096
  retained segments, nothing committed for 22 s.
- **Cause.** Only a failure of the store ended the wait for the comparisons that precede the replacement of the log.
- **Fix.** After 3 s of that wait, the store counts as failing: the replica keeps waiting only while its peers commit without it.
  The tester's script now commits after 1 s.
- **Cost.** A slow store, like a failing one, can make a replica that commits need discard uncompared segments, as 0.4.0 always did. That
  loses data if the store has also lost one since the donor's trim: `known_issue_replica_discards_an_uncompared_segment_when_commits_need_it`.
- **Test.** `catch_up_waits_for_a_slow_store_only_until_commits_need_the_replica`.
- **Still open.** After a mismatch, a lagging replica stays out of the quorum until the operator answers the alarm. Its peers have
  trimmed the segment, so a timeout would destroy what may be the only correct copy. A log store that keeps a detached range would
  end this, and was not tried. `known_issue_mismatch_keeps_a_lagging_replica_out_of_the_quorum` shows it and its remedy.
