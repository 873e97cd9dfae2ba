# An isolated node gave an outdated listing without a warning

**Found by.** A model tester of consumers.

**Symptom.** `timeline list` and `Client::connect` omitted a timeline that was 15 s old, although two of the three given nodes had it.

**Cause.** A listing tolerates a failed store read, so that clients can connect during an outage. Nothing checked that the node still had peers.

**Fix.** The node reports that read. The client then asks up to three other log nodes, and repeats the listing once, on one with a later version.

**Cost.** During a store outage, up to three more connections per listing, and about a second if one of those nodes is silent, at most a quarter of the timeout.
A client that reaches only cut-off nodes still gets their catalog: it cannot tell that from an outage of the store and the other nodes.

**Test.** `listing_has_the_version_of_other_nodes_even_during_a_store_outage` end to end.

**Known issue.** `known_issue_listing_from_isolated_nodes_is_outdated_without_a_warning` shows the remainder end to end, with the other nodes stopped:
`timeline list` succeeds without the timeline, and prints no warning. No fix was attempted. The client could warn, because the node reports its failed store read.
