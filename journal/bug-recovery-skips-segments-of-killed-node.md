# The recovery skipped the segments of a killed node

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A killed node held the only copy of four segments. `--recover-store` uploaded none and reported nothing missing,
  and the node then trimmed them.
- **Cause:** Commits do not save `commit_lsn`, so the disk did not show that its bytes were committed. A replica that had been
  down likewise listed none of the later bytes, so a range that was gone looked intact. `uploaded_lsn` and `page_durable_lsn` of
  the lost bucket survived.
- **Fix:** Each node publishes the term history and positions of its replicas in the store. In the second pass, a replica uploads
  what it provably shares with a peer's committed log, and lists what a peer has discarded and it cannot supply. The first start
  lowers `uploaded_lsn` to the first segment that the disk holds whole, and forgets the page server's position.
- **Cost:** One object per log node. After the start, retained segments are compared with the store again. If the peers have
  committed in a later term and pruned the killed node's term, its bytes cannot be proved committed, and are listed as missing.
- **Test:** `killed_node_uploads_the_segments_that_its_peers_have_trimmed_and_lists_the_later_ones`,
  `recovery_forgets_uploads_and_checkpoints_but_keeps_the_state_of_an_external_consumer`.
