# Two openings with one `previous_term` both succeeded

- **Found by** a model tester of the gateways.
- **Symptom.** A failed opening had left term 2 on one replica, and `fenced` named it. That replica stopped. Two standbys with `previous_term = 2` opened, at the terms 2 and 3.
- **Cause.** An opening stood above the terms that the replicas had reported, not above `previous_term`. The first winner's term did not exceed it, so it fenced no other candidate.
- **Fix.** An opening that wins a term at or below `previous_term` stands again above it. If that is over 65,536 higher, it fails with `invalid_argument`, so a tenant cannot exhaust the terms.
- **Rejected.** Answering `fenced` with the voters' lower term: the libraries give up when the named term does not rise.
- **Cost.** One more election in that case.
- **Test.** `one_candidate_opens_after_a_previous_term_that_no_quorum_has_promised`.
