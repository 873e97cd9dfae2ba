# One tenant could hold all of a node's buffer for appends behind a gap

**Found by.** A model tester, by reading.

**Symptom.** After one writer's false gap, another tenant's replica dropped the appends that arrived while it caught up.

**Cause.** The buffer had one limit for the whole node.

**Fix.** A tenant gets 7/8 of what the others leave (`TenantUsage`). That also covers appends that wait for an election.

**Cost.** A single tenant buffers 28 MiB instead of 32 MiB.

**Test.** `appends_behind_a_gap_leave_memory_for_those_of_another_tenant`.
