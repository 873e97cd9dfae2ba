# A slow third replica disabled forwarding

**Found by** a model tester (review of the [forwarded acknowledgements](bug-delivery-needs-peer-link.md)).

**Symptom.** Two replicas lost their link, and the third had 2 Mbit/s. Appends of 1.6 MB/s committed, but delivery p99 reached 11 to 17 s. Version 0.4.0 had 0.04 s.

**Cause.** A replica asked through its clients only while it reached no peer, so it committed at the rate of the slow one.

**Fix.** It also asks each unreachable peer once a commit has waited for a whole sweep. In one run, p99 was at most 3.4 s.

**Cost.** Beside a dead peer, a replica with an overdue commit sends up to two useless requests per sweep.

**Test.** `acknowledgements_are_forwarded_beside_a_slow_third_replica`.
