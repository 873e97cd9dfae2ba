# Paused subscriptions stall every other call of a `GatewayClient`

**Found by.** A model tester of gateways and their clients.

**Symptom.** Beside three `follow_timeline` streams that are not polled, an append takes over 5 s, and the client reconnects.

**Cause.** All calls share one HTTP/2 connection with a window of 8 MiB, of which each unread stream takes 4 MiB.

**Open.** No fix has been tried. A larger connection window would let paused streams hold more of the client's memory. Streams could get their own connection.

**Test.** `known_issue_paused_subscriptions_stall_the_other_calls_of_their_client`. It fails with one paused stream.
