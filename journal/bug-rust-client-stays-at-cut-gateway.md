# The Rust client never leaves a gateway that has no quorum

**Found by.** A model tester of gateways and their clients.

**Symptom.** While gateway 1 reaches one log node, openings and reads fail, and a subscription waits, although gateway 2 commits.

**Cause.** `repeat_call` checks its deadline before it moves, and the gateway answers `unavailable` only after 10 s. Each new turn of an opening or a subscription starts at the first gateway again.

**Open.** No fix has been tried. A call could try each gateway once before it fails, and keep its offset between turns.

**Test.** `known_issue_rust_client_stays_at_a_gateway_without_a_quorum`. It fails without the partition.
