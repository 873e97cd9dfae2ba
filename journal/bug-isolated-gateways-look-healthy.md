# The health was `ok` while no gateway reached a log node

**Found by.** A model tester who checked histories.

**Symptom.** Every call failed with "the gateway reaches no log node", and `status --check` exited with 0.

**Cause.** A gateway's report did not say so. A gateway that reached one rack, and so no quorum, did not even know.

**Fix.** A gateway probes one log node in each of two racks, and reports if it finds no such pair. That is `gateway_isolated`, or the critical `no_gateway` if no other one works.

**Cost.** Two probes a second for each gateway. Two reachable racks do not prove a quorum for every timeline, so a cut from only some nodes of a rack still does not show.

**Tests.** `gateway_that_reaches_only_one_rack_is_critical` in `end-to-end`, and `isolation_is_critical_once_no_gateway_works` in `broker`.
