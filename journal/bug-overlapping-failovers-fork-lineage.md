# Two overlapping failovers linked two primaries

**Found by.** A model tester of the clients and connectors.

**Symptom.** Timelines 2 and 3 both continued timeline 1, and both acknowledged commits. A recovery lacked those of timeline 2.

**Cause.** A link checked and sealed the lineage's newest timeline before its commit. The commit then skipped any number that the catalog
had, even a timeline that was linked in between.

**Fix.** The commit fails if a number above the sealed timeline is live. It creates each unknown number, so a plan from an outdated catalog
conflicts too.

**Cost.** None.

**Test.** `postgres::overlaps::failover_does_not_link_beside_a_timeline_that_was_linked_meanwhile`.
