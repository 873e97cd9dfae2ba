# A standby that streamed beyond the promoted one cannot follow (partly open)

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** It stays on the old timeline, shows an unacknowledged row, and logs `new timeline 2 forked off`. No acknowledged
commit is lost.

**Cause.** Streaming delivers WAL that no quorum holds, and PostgreSQL cannot undo replay.

**Fix.** `restore-wal` stops that standby with exit code 200 and the remedy. It recognizes it by the order of requests: the newest
history file, and then a segment of an older timeline than that history prescribes. This stop writes no pages, and a restart replays
from the last restart point. So the standby then follows, unless it had already written a page of the abandoned WAL.

**Cost.** The standby answers no query until it is started again.

**Why the rest cannot be fixed.** Take two runs in which `ingest` and then the primary fail. In one, the primary first sends a record to
standby B alone. The log nodes, the store and standby A are in the same state in both, so `failover` to A must choose the same
switch LSN, and B is beyond it in one of them. Only B knows, and it may be cut off. The manual says how to choose the standby, and
how to repair B.

**Test.** `postgres::standbys::standby_ahead_of_the_promoted_one_stops_and_follows_after_a_restart`. The remainder is
`postgres::known_issues::known_issue_standby_ahead_of_the_promoted_one_does_not_follow`.
