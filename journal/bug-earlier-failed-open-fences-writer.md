# A failed opening fenced a later writer

**Found by** a model tester (known bugs), and by seed 23314 of the simulation's faulty writer.

**Symptom.** Two openings timed out on the only live replica. A later writer opened on the other two, and got `Fenced` when the first returned.

**Cause.** The writer took one replica's higher `writer_promise` for proof of a successor.

**Fix.** It is fenced only once the replicas without such a promise form no quorum. Otherwise it stands again, which a real successor's quorum refuses.
A writer that wins again announces that term as its opening, which voids the stale promise and lets that replica count again.

**Cost.** A replaced writer that reaches only one of its successor's replicas gets a retryable timeout instead of `Fenced`.

**Second fix.** A reconciliation or takeover could copy the stale promise to a second replica, which fenced the writer again. It now polls the states, and is fenced
if one follows a later term. After 0.6 s it asks the third for a vote, which
proves that the opening was not unanimous. It then overrules the promises in that one election, and is fenced if a voter follows a later term. That also works with log nodes of 0.4.0.
Unless all three refuse, `Fenced` comes 20 ms and a round trip later, or up to 3 s if no replica follows the successor.

**Third fix.** The writer was still fenced beside a dead third replica, or after a tail recovery. One field meant both "has voted for an opening" and "an opening may have succeeded".
A replica now also stores `opened_term`, the last opening that was followed. A takeover copies only that. A reconciliation adds the lowest of its peers' promises, which covers
a unanimous opening. A replica withdraws its own promise once a verified peer has not voted for that opening and no longer can. It asks when it refuses a reopening, and after a takeover.
The simulation's checker now fails if a writer commits in a term above a successor's opening.

**Its cost.** One more number in metadata and states. A withdrawal takes the writer up to two retries of 0.64 s, and waits for the end of a move.
Version 0.4.0 still copies a promise, so the second fix stays. So does an empty disk beside a dead node, if the old disk was lost before it could
answer its partner's question after the takeover: that partner's disk is then the same as after a unanimous opening.

**Tried.** The first version reported a lost log, in seed 23635, when its voters had witnessed bytes that only the refusing replica held. That now means `Fenced`.

Letting a promise expire while no replica follows its term was rejected by reading. Three equal votes open a writer before any replica follows, so two
replicas with such a promise can also be the voters of a real successor. Only the third replica's answer tells the two apart.

**Tests.** `promises_to_earlier_failed_openings_fence_no_writer`, `writer_is_fenced_if_its_voters_have_witnessed_the_bytes_of_a_successor`,
`copied_promise_to_a_failed_opening_fences_no_writer`, `successor_that_misses_a_member_fences_the_writer`, `copied_promise_fences_no_writer_beside_a_dead_replica`,
`copied_promise_fences_no_writer_after_a_tail_recovery`, `recovery_from_one_peer_copies_no_promise_to_a_failed_opening`, `failed_openings::`.
