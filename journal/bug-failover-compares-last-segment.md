# `failover` promotes a diverged standby whose last segment is equal

**Found by.** The model that fixed [the same mistake in `init` and the gateways](bug-equal-last-segment.md), as a remainder of that fix.

**Symptom.** A copy of the primary's disk runs as a primary, and becomes a standby. The failover to it succeeds, and an acknowledged row is missing.

**Cause.** The copy's WAL ends at a segment boundary, with its last record at the LSN of the log's. So it streams the later segments, and `Ancestry::verify_server` compares only the last of them.

**Open.** No fix has been tried. Comparing from the last transaction is not enough, because the copy streams later commits too. The standby's own WAL would have to be compared before its first stream.

**Test.** `known_issue_failover_promotes_a_diverged_standby_whose_last_segment_is_equal`. Without the streamed segment, `failover` refuses.
