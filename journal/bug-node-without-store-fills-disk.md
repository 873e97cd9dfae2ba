# A log node without the store filled its disk

- **Found by** a model tester that reviewed the core.
- **Symptom.** The store denies one log node while its peers upload and trim. That node reaches its retention limit and refuses appends.
  If a peer then stops, their timelines commit nothing until the peer or the store returns. Version 0.4.0 keeps committing.
- **Cause.** A replica trims only what it has seen in its own store. This is a cost of the fix in `bug-shared-bucket-copy-trims.md`.
- **Fix.** Once the node has used half of its budget, or a replica half of its limit, a comparison whose GET fails sends the digest of
  the replica's own bytes to other log nodes, as a cross-check does. A segment that they do not find stays. `timeline status` names the comparison.
- **Cost.** Such a node stays about half full. If every node that reaches a store uses one copy of the bucket, it trims with them, as in
  [the case of all nodes on a copy](bug-shared-bucket-copy-trims.md). It gets the same denials and messages whether its peers use the
  original or a copy, so the only alternative is a full disk.
- **Tests.** `replica_without_the_store_trims_what_a_peer_finds_and_stays_in_the_quorum`,
  `node_without_the_store_trims_only_segments_that_a_peer_finds`, `trimming_names_the_step_that_a_lagging_replica_awaits`.
