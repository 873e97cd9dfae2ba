# A gone tail range stops trimming, moves and replacements (partly open)

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has the bug.
- **Symptom.** After a recovery had lost an offloaded range, later segments were not stored, and a replaced disk stayed unverified.
- **Cause.** The failures of the first segment shrank the upload window to one segment, and each retry began with that segment.
  `uploaded_lsn` and catch-up advance in order, and nothing records that a range is gone.
- **Fix.** A segment with a suspect tail object is uploaded after the others, so up to 1,023 later segments reach the store.
- **Failed attempt.** A donor skipped an extent whose object had been missing for 30 s, and the joining replica recorded it as lost. The simulation's checker
  refused that as a discard of unstored bytes. Without that check the move finished, but so did one that dropped an isolated member with the only copy of the range.
  `move_keeps_an_isolated_member_with_the_only_copy_of_an_extent` now guards against that. Asking every member would still block the replacement of a dead node.
- **Open.** Trimming, moves and replacements still wait. Skipping the segment would lose its readable remainder. A fix needs a catalog record of the accepted
  loss, and segments with holes. Neither was built.
- **Tests.** `segments_after_a_range_that_every_replica_has_lost_are_stored`, `known_issue_range_that_every_replica_has_lost_blocks_a_move`.

## In 0.6.0

Moves and rebuilds finish, and trimming still stops (`known_issue_range_that_every_replica_has_lost_stops_trimming`). Partial segments could now hold the readable
remainder, so one more rule was argued: store that remainder, and count the segment as uploaded. No node can tell these runs apart:

| Run 1 | Run 2 |
|---|---|
| The store has lost the partial segment. | It hides that object for as long, or an operator restores it later. |

After that rule, no replica would ever assemble the segment in run 2, which breaks P2 on the evidence of a 404. Each would have to remember the gap, through moves too,
and every reader of `segments/` would need a second path. The alternative is still an operator's record of the loss. Neither is built.

## In 0.7.0

Two more ways were argued from the code, and neither was built.

| Option | Verdict |
|---|---|
| Free the later segments, and leave `uploaded_lsn` at the gap | It needs no verdict on the 404. But peers and `store verify` take a replica's `start_lsn` as proof of an upload, also in 0.6.0. Uploads would still end 1,024 segments after the gap. |
| Let `timeline expire` pass the gap | Replicas already skip expired uploads, so this is the operator's record without a new format. An expiry would have to find the later segments in the store, because it is limited by `uploaded_lsn`. A timeline with pages has no snapshot above the gap. |
