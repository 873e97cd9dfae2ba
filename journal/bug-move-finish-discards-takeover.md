# The end of a move deleted the takeover that a rebooting member needed

- **Found by:** a model tester of request histories.
- **Symptom:** One staying member was excluded, and the other rebooted as the copy ended. The timeline stopped until the dead node
  returned.
- **Cause:** The move finished on the joining replica's state alone. The takeovers were with the leaving member, and a new one
  needs two verified members.
- **Fix:** A move whose staying member is excluded is aborted while the other two members are verified, even after its copy. If
  the leaving member has failed too, it still finishes, because only that can restore a quorum.
- **Cost:** The copy is repeated after the dead node has returned or been replaced.
- **Test:** `move_finishes_beside_an_excluded_staying_member_only_if_the_leaving_one_is_dead`,
  `resumed_move_discards_no_takeover`.
