# One stalled gRPC session made all reads fail for a minute

**Found by.** A model tester who reviewed the flow control fixes. No release has this bug.

**Symptom.** A session left 48 reads unread beside a busy one on its connection. Other processes' reads failed for 60 s.

**Cause.** The stall check counted the connection's output as the session's progress, so the session kept the whole account.

**Fix.** That of [slow readers that starved fast ones](bug-slow-readers-starve-fast-clients.md).

**Test.** `busy_connection_hides_no_stalled_grpc_session`.
