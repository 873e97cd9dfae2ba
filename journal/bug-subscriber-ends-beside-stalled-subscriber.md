# One slow subscriber makes the others of its timeline end in a loss of quorum

**Found by.** A model tester of the clients and connectors.

**Symptom.** With two of three log nodes down, subscribers end with `unavailable`. Without the slow one, they wait and continue.

**Cause.** Clients restart their deadline at a call's first response. The slow subscriber keeps the failed feed alive, so `start_subscription` fails before that response.

**Fix.** A new `Subscription` ignores a failure that its feed had before it, and fails at the feed's next check of the quorum. Its call thus gets a first response, as on a new feed. This is in the gateway, so it
serves clients of every language and release.

Restarting the feed's timeout for each new subscription was rejected: callers that keep retrying would keep the others from ever failing.

**Cost.** During the outage, each such subscriber repeats its call every 1.25 s.

**Test.** `subscription_waits_for_a_quorum_beside_a_stalled_one`.
