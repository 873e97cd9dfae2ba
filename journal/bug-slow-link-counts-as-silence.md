# On a slow link, clients take healthy gateways for dead

**Found by.** A model tester of gateways and their clients.

**Symptom.** At 3 Mbit/s, `timeline append` with two gateways fails with "no answer to a ping", and Python's `read` with "ping timeout".

**Cause.** A ping or its answer queues behind a message of 1 MiB, whose bytes do not count as activity. Each reconnection starts the message again.

**Open.** No fix has been tried in Rust. Progress of the socket could count as a response.

**Test.** `known_issue_rust_client_takes_a_slow_link_for_a_silent_gateway`. It fails on a fast link. No test shows the Python client's part.
