# Beside one dead node, a tenant's usage can stay unknown

**Found by** a model tester of the gateway.

**Symptom.** A second node is briefly away while a timeline is created and deleted. `usage` then has no row for the tenant until the dead node returns.

**Cause.** The returning node applies both changes together, and never has the replica. `find_deleted_end` reports an unverified end, as for a lost disk, so the deletion waits for the dead node's report.

**Open.** A node whose disk is intact and older than the timeline could report a verified empty end.

**Test.** `known_issue_usage_waits_for_a_dead_node_if_its_peer_missed_a_deleted_timeline`.
