# Python's `subscribe` did not wait through an outage of all log nodes

**Found by.** A model tester of the clients.

**Symptom.** It raised `unavailable` after 30 s, although the gateway answered. Node had the same mistake.

**Cause.** Only a response restarted its timeout, and an isolated gateway fails the call before the first.

**Fix.** Any failure that a gateway has sent restarts a subscription's timeout.

**Cost.** None.

**Test.** `test_subscription_outlasts_its_timeout_while_the_gateway_answers`, and its counterpart in Node.
