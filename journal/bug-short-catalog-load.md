# A short catalog load omitted timelines

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** After two false 404s and one short listing, `timeline list` omitted a timeline and `store verify` succeeded without checking it.
- **Cause.** A `--store` client took the end of the chain on the store's word, although every node had the batch.
- **Fix.** Without a relay, each refresh and negative lookup of a client asks a node for its version, and fails with a transient error if the
  store does not return it. The listing commands refresh after the load, and `store verify` asks every log node.
  If no node answers, a denial is a transient error. `status` and `timeline top` must work on a restored bucket, so they only warn.
- **Cost.** One call to a node, or up to 1.6 s while none answers. A client on an outdated copy that reaches the original's nodes can no longer list.
  While all nodes are down, a mistyped id is a transient error, which a `BatchWriter` retries.
- **Tests.** `store_client_neither_denies_nor_omits_a_timeline_that_only_the_nodes_show`, `store_client_denies_no_timeline_while_no_node_answers`.
- **Remainder.** If no node answers, a store that denies a batch in GETs and listings gives the answers of one without it. Listings, and a
  PostgreSQL recovery from the bucket alone, must work in the second run, so they omit the timeline in the first. A listing warns.
  A recovery can then reach an earlier target, but [not the end of the log](bug-hidden-promotion-ends-recovery.md).
  Test: `known_issue_listing_omits_a_timeline_that_the_store_hides_while_no_node_answers`.
