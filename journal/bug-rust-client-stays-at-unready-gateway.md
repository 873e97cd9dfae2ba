# Behind one address, the Rust client stayed at a gateway that reached no log node

**Found by.** A model tester who compared the product with public reports of other systems.

**Symptom.** Calls failed with "the gateway reaches no log node", while a new client committed through the same address.

**Cause.** The gateway answers pings and keeps the connection. `leave_gateway` only advanced an index, which selected the same channel. The Python and Node clients replace theirs.

**Fix.** After `unavailable`, or the end of a session, later calls get a new connection to that address. Calls in progress keep theirs.

**Cost.** Up to one handshake a second for each address while calls fail. Behind a load balancer, a later opening can reach another gateway than the session, which costs that timeline one more election.

**Test.** The row `UnreadyGateway` of the fault table in `client_faults.rs`, which runs all three clients.
