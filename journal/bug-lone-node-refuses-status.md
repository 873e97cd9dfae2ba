# `status --nodes` failed through the only running node

- **Found by:** a model tester of the changes to the object store. Version 0.4.0 does not have the bug.
- **Symptom:** A node that had missed a catalog change started first. `status`, `node list` and `timeline list` failed through it
  after 10 s.
- **Cause:** A node applies no batch that no other node has verified, and refuses a listing while it knows that it lacks a
  version.
- **Fix:** After that failure, `status` asks with `accepts_outdated_listing`, and shows the node's catalog with a warning.
- **Cost:** `status --nodes` opens one more watch. In this state it answers only after its timeout.
- **Test:** `status_through_a_lone_node_shows_its_outdated_catalog_with_a_warning`.
- **Not fixed:** Listings still fail, as does `Client::connect` with `nodes`. A lone node sees the same store whether the batch is
  in the bucket or only in a changed copy, so either listing could be wrong. Applying the batch, as 0.4.0 did, can delete data.
  `known_issue_lone_node_that_has_missed_a_change_lists_no_timelines`.
