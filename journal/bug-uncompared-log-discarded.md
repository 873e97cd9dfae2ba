# Catch-up and moves discarded segments without a comparison

- **Found by** a model developer, by reading.
- **Symptom.** A replica held the last copy of a segment that the store had lost after its peers' trim. It discarded that copy if
  its store failed or was suspended during catch-up, or if it moved away.
- **Cause.** Catch-up never waited for a failing store, and the end of a move ignored what the leaving replica held.
- **Fix.** Catch-up waits while all peers are alive and the writer's bytes commit within 1 s. A move waits until the leaving
  replica has trimmed, and so compared, its complete segments below the joining replica's start.
- **Cost.** Such a replica stays behind, and after a reboot unverified, until its store works. If a peer then fails, commits wait
  for its whole catch-up. A move from a node that cannot compare takes up to `UPLOAD_PROMISE` longer.
- **Tried.** The first version watched only the donor's commits. Tail recovery advances those, so a writer that was cut off from one
  peer stayed blocked. A writer that has committed nothing in its term therefore counts as needing this replica.
- **Tests.** `replica_keeps_an_uncompared_segment_while_its_peers_commit_without_it`, and the unit test
  `move_waits_until_the_leaving_replica_has_compared_its_complete_segments`. The simulation's operator does not wait for the
  leaving replica.
- **Still open.** `known_issue_replica_discards_an_uncompared_segment_when_commits_need_it` and
  `known_issue_move_ends_beside_a_leaving_replica_that_cannot_compare`. Both need a log store that keeps a detached range of a
  timeline, which was not tried.
