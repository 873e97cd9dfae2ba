# Counts that mislead, and a loss that the health misses (partly open)

**Found by.** A review of the known bugs. A model tester wrote the tests, whose names start with `known_issue_`.

| Test | Cause | A fix needs |
|---|---|---|
| `stored_bytes_omit_partial_segments_and_those_of_a_deleted_parent` | The census sums `uploaded_lsn` of live timelines. | Another meaning of a billed field, and an owner for segments that several branches keep |
| `deletion_counts_an_append_that_reached_one_replica` | A deleted replica reports its end, because its commit LSN can be behind an acknowledgement. | A settled tail before each deletion |
| `ranking_counts_the_inherited_bytes_of_a_branch` | A branch's `uploaded_lsn` starts at the fork's segment, and reports lack the fork. | A new field in every progress report |
| `isolated_broker_counts_every_timeline_as_without_quorum` | The broker cannot tell its own isolation from dead nodes. | A gauge that can be absent, and alerts that handle that |

No single value of that gauge is right. A broker that is cut off receives the same as one whose nodes are all dead, for which a test requires the whole count.

Two more are fixed:

| Bug | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| `no_quorum` for a timeline that is awake on one replica, beside unrelated dead nodes | Reports lack the members, so each rack with a dead node accounted for one missing report. | The nodes' groups count the timelines that hibernate on a node's running peers but not on it. The census exempts as many lone reports of that node. | The count is right, but its sample can name another timeline of that node. | `timeline_awake_on_one_replica_has_a_quorum_with_its_hibernating_members` |
| The health missed a lost page snapshot | Only a read, an expiry or `store verify` asked the store for it. | A page server checks one snapshot of its shards every 10 s, and confirms a loss with a later catalog. | An index and a small read for each part. A pass over 10,000 snapshots takes 28 hours. | `lost_snapshot_that_nothing_reads_is_a_finding_until_it_returns` |

**Wrong guess.** The lost segment of an idle timeline was on the list too. In its test, the log nodes' scrubber reported `segment_missing` within 15 s.
