# A rate-limited tenant fills a gateway's buffer, and delays the next tenant

**Found by.** A model tester of gateways and their clients.

**Symptom.** After one tenant has pipelined 16 KiB to each of 7,000 timelines above its rate, another tenant's first append of 1 MiB takes 8 s.

**Cause.** `BufferUsage::compute_free_bytes` gives a lone tenant the whole 96 MiB, of which that many timelines leave about 1 MiB.

**Fix.** In a gateway's writer, a lone tenant leaves the same third as one of several. That alone is not enough: a tenant always counts a sixteenth of the free buffer as its own, with which
25,000 timelines of 4 KiB would leave 4 MiB. That sixteenth now excludes the last 8 MiB. The tester's append took 66 ms.

Admitting every first append of a tenant was rejected, because the buffer must stay below a session's send queue for any number of tenants.

**Cost.** A lone tenant has 64 MiB in each writer task, and not 96. Its further appends wait in the gateway's queue.

**Open.** An append that times out while it waits for this buffer names the replicas as reachable, and not the rate limit.

**Test.** `limited_tenant_with_many_timelines_leaves_a_gateways_buffer_to_a_later_one`.
