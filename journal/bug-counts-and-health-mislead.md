# Counts that mislead, and a loss that the health misses (open)

**Found by.** A review of the known bugs. A model tester wrote the tests, whose names start with `known_issue_`.

| Test | Cause | A fix needs |
|---|---|---|
| `stored_bytes_omit_partial_segments_and_those_of_a_deleted_parent` | The census sums `uploaded_lsn` of live timelines. | Another meaning of a billed field, and an owner for segments that several branches keep |
| `deletion_counts_an_append_that_reached_one_replica` | A deleted replica reports its end, because its commit LSN can be behind an acknowledgement. | A settled tail before each deletion |
| `ranking_counts_the_inherited_bytes_of_a_branch` | A branch's `uploaded_lsn` starts at the fork's segment, and reports lack the fork. | A new field in every progress report |
| `isolated_broker_counts_every_timeline_as_without_quorum` | The broker cannot tell its own isolation from dead nodes. | A gauge that can be absent, and alerts that handle that |
| `timeline_awake_on_one_replica_lacks_a_quorum_beside_unrelated_dead_nodes` | Reports lack the members, so each rack with a dead node accounts for one missing report. | The members in a report, or a report from the hibernating peers |
| `lost_snapshot_leaves_the_health_ok` | Only a read, an expiry or `store verify` asks the store for a page snapshot. | A scrubber in the page server |

**Wrong guess.** The lost segment of an idle timeline was on the list too. In its test, the log nodes' scrubber reported `segment_missing` within 15 s.
