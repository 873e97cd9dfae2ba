# A slow third replica disables forwarding (open)

**Found by** a model tester (review of the [forwarded acknowledgements](bug-delivery-needs-peer-link.md)).

**Symptom.** Two replicas lost their link, and the third had 2 Mbit/s. Appends of 1.6 MB/s committed, but delivery p99 reached 11 to 17 s. Version 0.4.0 had 0.04 s.

**Cause.** A replica asks through its clients only while it reaches no peer, so it commits at the rate of the slow one.

**Attempt.** It also asked each unreachable peer once a commit had waited for a whole sweep. In one run each, p99 fell from 11.2 s to 3.4 s.
That was undone: a replica cannot tell a cut from a dead peer, so beside a dead rack every overdue commit would add up to two requests per sweep to nodes that are already behind. That load was not measured.

**Test.** `known_issue_delivery_without_a_link_waits_for_a_slow_third_replica`.
