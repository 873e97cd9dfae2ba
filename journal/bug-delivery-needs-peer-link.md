# Two replicas without a link deliver nothing (open)

**Found by** a model tester (review of the commit rule).

**Symptom.** One replica was dead, and the link between the other two was cut. Appends committed, but nothing was delivered during the cut. Version 0.4.0 delivered them.

**Cause.** A replica [no longer believes its writer](bug-false-commit-replaces-bytes.md). Without a peer, its inputs are the same for a true and a false commit.

**Why it stays.** The stop needs two faults and loses nothing, while the earlier rule served wrong bytes. A fix needs signed acknowledgements with checksums that the writer forwards. It was not attempted.

**Test.** `known_issue_delivery_needs_a_link_between_two_replicas`.
