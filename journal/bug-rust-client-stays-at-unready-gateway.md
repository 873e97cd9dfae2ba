# Behind one address, the Rust client stays at a gateway that reaches no log node

**Found by.** A model tester who compared the product with public reports of other systems.

**Symptom.** Calls fail with "the gateway reaches no log node", while a new client commits through the same address.

**Cause.** The gateway answers pings and keeps the connection. `leave_gateway` only advances an index, which selects the same channel. The Python and Node clients replace theirs.

**Open.** No fix has been tried in Rust. It could replace a channel after repeated `unavailable`.

**Test.** `known_issue_rust_client_keeps_its_connection_to_an_unready_gateway`. It fails without the partition.
