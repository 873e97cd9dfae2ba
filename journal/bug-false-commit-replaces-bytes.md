# A false commit replaced acknowledged bytes

**Found by** a model tester (known bugs). The manual stated a weaker form as a limit.

**Symptom.** A faulty writer announced the commit of bytes that one replica had. That replica missed the next election, kept them in place of a
correct writer's bytes, served them and uploaded them. Its peers then trimmed the acknowledged bytes.

**Cause.** A replica never truncated below its `commit_lsn`, which rests on the writer's word.

**Fix.** A commit is *confirmed* once a peer in the same term reports it too, or its bytes have left the disk. Only confirmed commits prune the history, are
uploaded, or count as matching a later one. The replica fetches the rest again, as it always did after a crash. A report of an older term counts only up to the next term's
start. A replica refuses a log that contradicts confirmed bytes, and raises `log_lost`: it may have their last copy. `timeline repair` lets it follow.

**Cost.** A replica that misses an election fetches about a second of log again, or more without a broker. Its `commit_lsn` can fall meanwhile. Its metadata has
two more optional fields. An upload waits for a peer's state, and beside a dead replica until the other has the segment.

**Remainder.** Until the misled replica learns of the election it serves the false bytes, and a consumer keeps them. Only a message between replicas before
every delivery would prevent that. It was not built. The simulation's checker counts a replica's report as a commit, so about one seed in 10,000 of the
random faulty writer fails this way.

**Rejected.** Keeping more history only moves the limit to a higher number of missed elections.

**Tests.** `replica_that_misses_elections_discards_a_false_commit`, `falsely_committed_segment_is_not_uploaded_before_a_peer_has_it`,
`replica_keeps_confirmed_bytes_that_a_later_term_lacks`,
`known_issue_false_commit_is_served_until_its_replica_learns_a_later_term`.
