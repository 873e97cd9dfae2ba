# An isolated node gave an outdated listing without a warning

**Found by.** A model tester of consumers.

**Symptom.** `timeline list` and `Client::connect` omitted a timeline that was 15 s old, although two of the three given nodes had it.

**Cause.** A listing tolerates a failed store read, so that clients can connect during an outage. Nothing checked that the node still had peers.

**Fix.** The node reports that read. The client then asks up to three other log nodes, and repeats the listing once, on one with a later version.

**Cost.** During a store outage, up to three more connections per listing, and about a second if one of those nodes is silent, at most a quarter of the timeout.

**Second fix.** A client that reached only cut-off nodes still got their catalog without any sign. It now keeps the node's report of the failed read.
`timeline list` and `node list` warn, and `CatalogClient::is_listing_confirmed` returns false. They also do so in every plain store outage.

**Test.** `listing_has_the_version_of_other_nodes_even_during_a_store_outage` and `listing_warns_only_if_its_node_cannot_read_the_store`, end to end.

**Why the listing stays outdated.** Take two runs in which the client and its nodes lose the store and all other nodes. In the first, those are down.
In the second, they run and commit a timeline. The client's side receives the same messages in both, so it cannot list that timeline. Refusing in
the second run would refuse in the first, where clients must connect to the timelines that still have a quorum. No number of answering nodes
settles it, because any two others can commit a change. `known_issue_listing_from_isolated_nodes_is_outdated` shows it.

**A lead, judged only from the source.** The comparison checks the cluster id and the version, not the history, so a client can move to a node
with a forked catalog and a higher version. Any reconnection can choose that node too. The fork itself needs nodes that have applied
[a copy's batches](bug-shared-bucket-copy-catalog.md), which is a known issue. A lone node's unverified batches do not count in the version that it reports.

**Ended in 0.6.0.** That argument confuses connecting with listing. `connect` must succeed in both runs, but a listing may fail in both. `timeline list` and
`node list` now ask for the latest version, which a node confirms in its store, and otherwise fail. `--allow-stale` gives the old behaviour. The price is
that flag in every store outage. A program's listing is `look_up_all_timelines`, which already failed there: `get_catalog` is a copy that follows, and cannot return
an error without breaking every program. The test is `listing_through_isolated_nodes_is_current_or_fails`.
