# One tenant's rate limit filled a shared writer's buffer

**Found by.** A model tester of the clients and connectors.

**Symptom.** One `Client` wrote for two tenants, of which one exceeded its `tenant_rate_limit` on 1,000 timelines. The other's append of 128 KiB failed with
`BufferFull` after 10 s. After the fix, its slowest took 34 ms.

**Cause.** The buffer limited timelines, not tenants. N blocked timelines left 64 / (N + 64) of it free.

**Fix.** The writer counts each tenant's bytes. Beside other tenants, half of them are also subtracted from the space that counts as free for that tenant.
A tenant that holds nothing may take half of what is free, which covers one that opens its first timeline in a full writer.

**Cost.** One hash lookup per append and per commit, not measured. In a writer of several tenants, one tenant's timelines reach the limits of the last third at 43 MiB instead of 64.

**Test.** `limited_tenant_leaves_buffer_space_to_another_of_the_same_writer`.

**Rejected.** A fixed limit of two thirds per tenant: eight blocked timelines would stop the same tenant's healthy ones.
