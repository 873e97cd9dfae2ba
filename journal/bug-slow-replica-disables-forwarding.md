# A slow third replica disabled forwarding

**Found by** a model tester (review of the [forwarded acknowledgements](bug-delivery-needs-peer-link.md)).

**Symptom.** Two replicas lost their link, and the third had 2 Mbit/s. Appends of 1.6 MB/s committed, but delivery p99 reached 11 to 17 s. Version 0.4.0 had 0.04 s.

**Cause.** A replica asked through its clients only while it reached no peer, so it committed at the rate of the slow one.

**First attempt.** It also asked each unreachable peer once a commit had waited for a whole sweep. In one run each, p99 fell from 11.2 s to 3.4 s.
That was undone: a replica cannot tell a cut from a dead peer, so beside a dead rack every overdue commit would add up to two requests per sweep to nodes that are already behind. That load was not measured.

**Fix.** The peers' statuses tell the two apart. A replica also asks a peer that is dead for it, but alive in another node's report. A dead rack is alive in none, so it adds no request.

**Cost.** Up to two requests for each sweep in which a commit waits, on timelines with a cut link. Until the peer counts as dead, delivery follows the slow replica. It also does while no report arrives.

**Test.** `acknowledgements_are_forwarded_beside_a_slow_third_replica`.
