# After a repair, a subscriber joined two histories

**Found by** a model tester of the operator's tools.

**Symptom.** A subscriber had received bytes that `timeline repair` gave up. It got no error, waited until the new log had passed its position, and continued there, inside a record.

**Cause.** A subscription was only an LSN.

**Fix.** The upper half of a term is its repair epoch, which every repair raises. A repair at a surviving log sends no term, so each replica with the alarm promises the next epoch by itself. A subscription
that has offered bytes of an earlier epoch fails, and the feed starts again. A gateway's responses carry the epoch, and its clients return it when they subscribe again.

**Cost.** A repair also ends subscriptions that have lost nothing, and a repair at a surviving log now fences the earlier writer too. Two optional fields in the gateway's protocol. A client of 0.6.0 does not return the epoch, so
it misses a repair if it has to subscribe again. A sealed term has no epoch, so a subscriber that is cut off from the repair until a seal misses it too.

**Rejected.** Comparing the position with the start of the next term: a source that has missed an election delivers later bytes under the old term, and histories are pruned. Ending at the alarm: a subscriber can be cut off meanwhile.

**Tests.** `repair_ends_direct_and_resumed_subscriptions_and_a_new_one_has_the_new_log`, `replica_keeps_committed_bytes_that_a_later_term_lacks`.

**A model tester of the fix found two gaps.** A stream beyond the new log got no message, so its subscriber waited silently. Replicas now announce each term of a repaired log, and a refusal's term counts too:
`repair_ends_subscriptions_whose_position_the_new_log_does_not_reach`. And a replica whose restart had cleared the alarm promised no epoch. Giving up a witnessed commit now suffices:
`repair_starts_an_epoch_without_the_alarm_only_if_it_gives_up_a_commit`. By reading, an election without every replica that has promised the epoch still stays in the old one. That was not reproduced.
