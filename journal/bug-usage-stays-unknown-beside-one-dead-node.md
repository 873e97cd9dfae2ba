# Beside one dead node, a tenant's usage stayed unknown (partly open)

**Found by** a model tester of the gateway.

**Symptom.** A second node was briefly away while a timeline was created and deleted. `usage` then had no row for the tenant until the dead node returned.

**Cause.** The returning node applies both changes together, and never has the replica. `find_deleted_end` reported an unverified end, as for a lost disk, so the deletion waited for the dead node's report.

**Fix.** A node that sees a deletion whose timeline its previous catalog lacked reports a verified, empty end: a replica from that creation would have been verified too. That excludes moved timelines and recoveries.
It covers a pause, a cut and a restart, because a node starts from its cached catalog.

**Cost.** Three lookups for each deletion.

**Tests.** `usage_is_known_beside_a_dead_node_if_its_peer_missed_a_deleted_timeline` and `node_that_has_lost_its_disk_does_not_confirm_the_end_of_a_deleted_timeline`.

**Open.** A node has no previous catalog if its cache is older than its disk, if it has rebooted, or if it restarts between the deletion and its report. `known_issue_usage_waits_for_a_dead_node_if_its_peer_restarts_with_an_outdated_cache` shows the first.

**Rejected.** "An intact disk without the replica has acknowledged nothing" would cover restarts, but is false. A node that starts on an empty disk during a deletion, and restarts before its report, has an intact disk too, and could make
`appended_bytes` too low. Telling the two apart needs the deletion's version in the catalog, which is a new stored field.
