# `status --nodes` failed through the only running node

- **Found by:** a model tester of the changes to the object store. Version 0.4.0 does not have the bug.
- **Symptom:** A node that had missed a catalog change started first. `status`, `node list` and `timeline list` failed through it
  after 10 s.
- **Cause:** A node applies no batch that no other node has verified, and refuses a listing while it knows that it lacks a
  version.
- **Fix:** After that failure, `status` asks with `accepts_outdated_listing`, and shows the node's catalog with a warning.
  The listing commands ask with `accepts_unverified_listing`. A node without any link then includes the pending batches of its store,
  without applying them, and the command warns.
- **Cost:** With `--nodes`, these commands open one more watch. In this state they answer only after their timeout.
- **Tests:** `status_through_a_lone_node_shows_its_outdated_catalog_with_a_warning`,
  `lone_node_lists_the_timelines_of_its_store_and_reports_the_unverified_batch`.
- **Why `Client::connect` with `nodes` must still fail:** Take two runs in which the node has the same disk, no peer, and a store with
  one more batch. In the first, the store is the bucket and the batch was acknowledged, so the old catalog omits a confirmed change. In the
  second, it is a changed copy, so the new catalog has a change that the fleet never made. The node receives the same answers in both, so
  each listing is wrong in one of them, and a program acts on it. `connect` now
  [marks the old one as unconfirmed](bug-client-cannot-connect-to-lone-node.md).
