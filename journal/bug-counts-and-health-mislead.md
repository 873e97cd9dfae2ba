# Counts that mislead, and a loss that the health misses (partly open)

**Found by.** A review of the known bugs. A model tester wrote the tests.

Four have their own files: [stored bytes](bug-stored-bytes-omit-objects.md), [a deletion's count](bug-deletion-counts-failed-append.md), [a branch's lag](bug-ranking-counts-inherited-bytes.md)
and [an isolated broker's gauge](bug-isolated-broker-counts-every-timeline.md).

Two more are fixed:

| Bug | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| `no_quorum` for a timeline that is awake on one replica, beside unrelated dead nodes | Reports lack the members, so each rack with a dead node accounted for one missing report. | The nodes' groups count the timelines that hibernate on a node's running peers but not on it. The census exempts as many lone reports of that node. | The count is right, but its sample can name another timeline of that node. | `timeline_awake_on_one_replica_has_a_quorum_with_its_hibernating_members` |
| The health missed a lost page snapshot | Only a read, an expiry or `store verify` asked the store for it. | A page server checks one snapshot of its shards every 10 s, and confirms a loss with a later catalog. | An index and a small read for each part. A pass over 10,000 snapshots takes 28 hours. | `lost_snapshot_that_nothing_reads_is_a_finding_until_it_returns` |

**Wrong guess.** The lost segment of an idle timeline was on the list too. In its test, the log nodes' scrubber reported `segment_missing` within 15 s.
