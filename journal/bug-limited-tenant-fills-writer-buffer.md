# A rate-limited tenant fills a gateway's buffer, and delays the next tenant

**Found by.** A model tester of gateways and their clients.

**Symptom.** After one tenant has pipelined 16 KiB to each of 7,000 timelines above its rate, another tenant's first append of 1 MiB takes 8 s.

**Cause.** `BufferUsage::compute_free_bytes` gives a lone tenant the whole 96 MiB, of which that many timelines leave about 1 MiB.

**Open.** No fix has been tried. A gateway's writer could always leave a share to absent tenants.

**Test.** `known_issue_limited_tenant_with_many_timelines_leaves_no_buffer_to_a_later_one`. It fails with 4,000 timelines.
