# A failed opening fenced a later writer

**Found by** a model tester (known bugs), and by seed 23314 of the simulation's faulty writer.

**Symptom.** Two openings timed out on the only live replica. A later writer opened on the other two, and got `Fenced` when the first returned.

**Cause.** The writer took one replica's higher `writer_promise` for proof of a successor.

**Fix.** It is fenced only once the replicas without such a promise form no quorum. Otherwise it stands again, which a real successor's quorum refuses.
A writer that wins again announces that term as its opening, which voids the stale promise and lets that replica count again.

**Cost.** A replaced writer that reaches only one of its successor's replicas gets a retryable timeout instead of `Fenced`.

**Remainder.** A reconciliation or takeover copies the stale promise to a second replica. If that happens before the writer has reached the first, a
quorum has promised a later opening, and the writer is fenced. No acknowledged byte is lost.

**Tried.** The first version reported a lost log, in seed 23635, when its voters had witnessed bytes that only the refusing replica held. That now means `Fenced`.

Letting a promise expire while no replica follows its term was rejected by reading. Three equal votes open a writer before any replica follows, so two
replicas with such a promise can also be the voters of a real successor. Only the third replica's answer tells the two apart.

**Tests.** `promises_to_earlier_failed_openings_fence_no_writer`, `writer_is_fenced_if_its_voters_have_witnessed_the_bytes_of_a_successor`,
`known_issue_copied_promise_to_a_failed_opening_fences_a_writer`.
