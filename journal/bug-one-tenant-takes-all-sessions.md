# One tenant's idle sessions excluded all other tenants

**Found by.** A model developer, from reading the session limit.

**Symptom.** In a test of the state machine, one tenant opened all of a log node's 16,384 sessions, and no other client could open one.

**Cause.** The limit counted no tenants.

**Fix.** A node has a reserve of 2,340 sessions beyond the 16,384, and a tenant gets 7/8 of what other tenants leave of that total. Every session that 0.4.0 accepted is accepted.

**Rejected.** Taking the reserve from the 16,384 left a lone tenant 14,336 sessions, so an upgrade could refuse a working client.

**Cost.** With TLS, several tenants together can have up to 18,724 sessions on a node.

**Tests.** `idle_sessions_of_one_tenant_leave_sessions_to_the_others`, `session_reserve_admits_an_administrator_only_beside_tenants`.

**Same mistake.** With `RLIMIT_NOFILE` at 512, one tenant's 200 idle framed or gRPC connections made a real node reset those of all others. A tenant's connections now get 7/8 of the
descriptors that others leave, so a lone tenant has an eighth fewer. Test: `each_tenant_leaves_descriptors_for_the_next_and_returns_its_own`.

A gRPC connection counts only from its first call. In the last eighth of the descriptors, it is closed if it makes none within 10 s:
`connection_without_a_call_is_closed_only_if_its_descriptor_is_scarce`. A client that keeps reconnecting still competes for those descriptors, as any unauthenticated one can.
