# Paused subscriptions stall every other call of a `GatewayClient`

**Found by.** A model tester of gateways and their clients.

**Symptom.** Beside three `follow_timeline` streams that are not polled, an append takes over 5 s, and the client reconnects.

**Cause.** All calls share one HTTP/2 connection with a window of 8 MiB, of which each unread stream takes 4 MiB.

Reading the code showed two more ways to stall a client. With 4,096 open streams, neither a session nor a ping gets one. And a stream that was paused during its ping kept the lock
that all calls needed to detect a silent gateway.

**Fix.** Reads and subscriptions have their own connections, of about 250 calls each, with the largest window of HTTP/2. Each connection has its own ping, because a load balancer can give it another gateway.
The ping is a shared future that any waiting call drives.

One connection with stream windows of 512 KiB would fit all 4,096 streams, but limit a read to 10 MB/s at a round trip of 50 ms. A gateway also closes a connection whose stalled calls fill their
tenant's share, which would have ended the session too.

**Cost.** One more connection for a client that reads, and up to 4 MiB of its memory for each paused stream.

**Tests.** `paused_subscriptions_stall_no_other_call_of_their_client` and `client_writes_and_delivers_with_more_subscriptions_than_a_connection_has_streams`. The paused ping has no test.
