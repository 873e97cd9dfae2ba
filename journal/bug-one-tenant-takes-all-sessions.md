# One tenant's idle sessions excluded all other tenants

**Found by.** A model developer, from reading the session limit.

**Symptom.** In a test of the state machine, one tenant opened all of a log node's 16,384 sessions, and no other client could open one.

**Cause.** The limit counted no tenants.

**Fix.** A tenant gets 7/8 of the sessions that other tenants leave. A first version added a seventh to the limit instead, which broke the promised total.

**Cost.** With TLS, a lone tenant has 14,336 sessions per node instead of 16,384.

**Test.** `idle_sessions_of_one_tenant_leave_sessions_to_the_others`.

**Same mistake.** With `RLIMIT_NOFILE` at 512, one tenant's 200 idle framed or gRPC connections made a real node reset those of all others. A tenant's connections now get 7/8 of the
descriptors that others leave, so a lone tenant has an eighth fewer. Test: `each_tenant_leaves_descriptors_for_the_next_and_returns_its_own`.

A gRPC connection counts only from its first call. In the last eighth of the descriptors, it is closed if it makes none within 10 s:
`connection_without_a_call_is_closed_only_if_its_descriptor_is_scarce`. A client that keeps reconnecting still competes for those descriptors, as any unauthenticated one can.
