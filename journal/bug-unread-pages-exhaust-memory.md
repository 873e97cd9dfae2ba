# Unread gRPC responses were outside the memory budget

**Found by.** A model tester of the page part.

**Symptom.** 24 connections that each left 4,000 pages unread took a page server to 1,142 MiB, against a stated 304 MiB.

**Cause.** A read's permit ended with its handler, and nothing counted what the HTTP/2 layer then held.

**Fix.** Each response holds a reservation until it is written. While the tenant's account is full, a read waits with its permit before it builds the page,
and a connection that takes under 4 KiB in 2 s is closed. Above the burst limit, new calls are refused. The case now peaks at 187 to 207 MiB, which includes
the waiting reads. Those could take all 16,384 permits, so one tenant now gets at most 7/8 of them.

**Cost.** One stalled call closes its whole connection, because `hyper` offers no other way to drop a response that it has accepted. That needs a full account.

**Test.** `waiting_reads_of_one_tenant_leave_permits_for_another`,
`unread_pages_end_their_connections_and_later_reads_succeed` and `unread_responses_stop_new_calls_and_then_end_their_connections`.
