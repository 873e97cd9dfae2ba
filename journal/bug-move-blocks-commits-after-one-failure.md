# One failure during a move stopped commits until the copy ended

- **Found by:** a model tester of request histories.
- **Symptom:** A staying member stopped during `node drain`. Commits and reads failed for the remaining 30 s of the copy, beside
  two verified members.
- **Cause:** The joint quorum then needs the joining replica, and the coordinator watched only that one.
- **Fix:** The coordinator probes all members of each move. It aborts an unfinished copy once a staying member has been unable to
  vote for 3 s while the other two can.
- **Cost:** Four probes for each move and round instead of one. A restart of a staying member that takes over 3 s repeats the
  copy.
- **Test:** `copy_aborts_if_that_restores_the_quorum_of_a_failed_staying_member`.

## What remains

An abort is a catalog change, so during a store outage the timeline still waits. The cure is to copy before the quorum
becomes joint. That needs a kind of membership that the nodes and clients of 0.4.0 do not know, and was not attempted. The test is
`known_issue_move_blocks_two_members_during_a_store_outage`.
