# One slow subscriber makes the others of its timeline end in a loss of quorum

**Found by.** A model tester of the clients and connectors.

**Symptom.** With two of three log nodes down, subscribers end with `unavailable`. Without the slow one, they wait and continue.

**Cause.** Clients restart their deadline at a call's first response. The slow subscriber keeps the failed feed alive, so `start_subscription` fails before that response.

**Open.** No fix has been tried in Rust. A subscriber could restart its deadline at any `unavailable` that a gateway has sent.

**Test.** `known_issue_subscription_ends_without_a_quorum_beside_a_stalled_one`. It fails once the stalled subscription is dropped.
