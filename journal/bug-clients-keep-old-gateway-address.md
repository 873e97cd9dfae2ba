# Python and Node clients used a gateway's old address for 30 s

**Found by.** A model tester of the clients.

**Symptom.** After gateways restarted at new addresses, an append took 23 s, or failed.

**Cause.** A gRPC channel resolves its name at most every 30 s.

**Fix.** In Python and Node, a retry after `unavailable` takes the next address on a new channel, which shares no connection with the old one. It resolves the name at once, so no option is needed.

**Cost.** A lookup for each move.

**Test.** `test_retry_uses_a_new_connection_to_the_same_address` in `clients/python`, and its counterpart in `examples/node/client.test.js`.
