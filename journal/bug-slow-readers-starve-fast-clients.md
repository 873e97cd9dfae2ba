# Slow readers made fast reads fail

**Found by.** A model tester who reviewed the flow control fixes. No release has this bug.

**Symptom.** Beside 8 to 24 readers on one link of 10 Mbit/s, a read over loopback failed after 10 s, and an external consumer needed 18.8 s for 3 MiB.

**Cause.** The first [fix for slow readers](bug-slow-readers-closed-as-stalled.md) counted 4 KiB of output as progress. Their sessions then kept the tenant's share full
indefinitely. It also measured a gRPC session by its connection, so a stalled one beside busy calls lasted 60 s instead of 2 s.

**Fix.** That change is reverted. Sessions with unsent responses now get only half of the share.

**Tests.** `slow_sessions_leave_their_account_capacity_for_a_fast_one`, `busy_connection_hides_no_stalled_grpc_session`.
