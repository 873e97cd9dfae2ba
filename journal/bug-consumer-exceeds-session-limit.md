# A tenant's consumer was exempt from a log node's session limit

**Found by.** A model tester of the broker part.

**Symptom.** It opened 16,600 sessions.

**Cause.** The limit applied only to the client role.

**Fix.** It also applies to consumers with a tenant's certificate.

**Cost.** Such a consumer is refused while the node is at its limit.

**Test.** `session_limit_applies_to_the_consumers_of_tenants` in `core`.
