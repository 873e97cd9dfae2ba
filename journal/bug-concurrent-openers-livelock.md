# Candidates outbid each other

**Found by** two model testers (history checking, and clients).

**Symptom.** Two writers that opened one timeline together both timed out, if a sync took longer than a round trip. Fourteen raised the term to
42,773 in 31 s, and committed twice. The simulation showed the same for two seals. With syncs of 520 and 880 ms, the replicas' tail recoveries
outbid each other for 15 s.

**Cause.** A vote is answered after a sync and a refusal at once, and the loser stood again without a delay. A replica started its own
recovery 1 s after it had voted for a peer's, however long that election needed.

**Fix.** Before every second retry, an opener or sealer waits for three times its last vote's duration, plus a random delay that grows to 640 ms.
The other retries stay immediate, because an election after a delay only learns the current term. A replica gives a peer's recovery the time of six
of its own writes, and the timeouts of its own recovery and of confirmations grow likewise.

**Cost.** A contested opening waits for up to 4 s between attempts, on the slowest disks. Recovery is unchanged below 167 ms per sync.
With syncs of 920 ms and a dead replica, the simulated tail still needs 10.1 s from its append to its delivery.

**Tried.** Remembering the last recovery vote in the catch-up state failed: that vote counts as writer activity, which drops the state.

**Tests.** `one_of_two_concurrent_openings_wins`, `concurrent_seals_complete`, `tail_is_recovered_although_an_election_outlasts_the_writer_timeout`.
