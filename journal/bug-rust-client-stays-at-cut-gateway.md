# The Rust client never left a gateway that had no quorum

**Found by.** A model tester of gateways and their clients.

**Symptom.** While gateway 1 reached one log node, openings and reads failed, and a subscription waited, although gateway 2 committed. By the code, a writer
also stayed at a gateway that reached the replicas of only some of its timelines.

**Cause.** The gateway answers `unavailable` only after 10 s, which is the client's default timeout. Each turn of an opening, and each resubscription, started at the first gateway again.

**Fix.** Only a result proves progress. If a call has waited for 1 s, or an append for 2 to 4 s, the client sends `DescribeTimeline`, which needs a quorum, to its gateway, and a second
later to all. If only another one answers, every call moves there. A stream keeps its gateway across resubscriptions. A call without a timeline that fails moves the next one.

**Rejected.**

| Option | Why |
|---|---|
| Try each gateway once before failing | A real outage would take 10 s for each address, and `open_writer` still times out at the first. |
| Move the whole client at each `unavailable`, as Python does | One timeline without replicas would cost every other an election every 10 s. |
| Repeat a slow call at a second gateway meanwhile | Two slow elections of one opening could keep interrupting each other. |
| A flag in the ping's answer | It misses a gateway that reaches two racks but not the timeline's replicas. |

**Cost.** While calls wait, about one description a second for each client, and in an outage one at each gateway every few seconds. A writer scans its timelines every 2 s.

**Tests.** `rust_client_leaves_a_gateway_without_a_quorum_before_its_timeout`, `rust_subscription_leaves_a_gateway_without_a_quorum`, and the row `NoQuorum` of the
fault table in `client_faults.rs`, which runs all three clients. No test has a writer with a stalled timeline beside committing ones, which takes the same path.
