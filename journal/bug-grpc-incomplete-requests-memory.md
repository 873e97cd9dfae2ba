# Incomplete gRPC requests were outside the memory budget

**Found by.** Model testers of the client, page and broker parts.

**Symptom.** 600 log sessions or `Publish` calls with an incomplete 1 MiB message took 610 MiB, and stayed open. Health checks did the same.
So did sessions that were idle after one complete message.

**Cause.** `tonic` buffers a message before any handler runs, without a reservation or timeout, and keeps that buffer until the stream ends.

**Fix.** `transport::call_memory` wraps every listener's services.

- A message above 16 KiB waits for a reservation of its announced size. With a full account, a call that receives no byte for 2 s ends.
  Bytes of an incomplete frame now count as progress in framed sessions too.
- Waiting alone would move the bytes into HTTP/2 buffers, 8 MiB for each connection. Those are charged too, and a full account stops the socket.
- Waiting messages can fill the window of a connection whose reserved ones lack bytes. After 250 ms they use the burst limit, or are refused.
- Time in which the node itself stops a connection is not a stall. The first version missed a full window, and ended a correct session behind it.
- Sessions bypass `tonic`'s codec, so that each message has its own buffer.
- A tenant counts against the others with at most 3/4 of the budget. With four accounts, it could otherwise have held all of it.

The 600 incomplete sessions now take 32 MiB, and the idle ones 6 MiB.

**Cost.** A few allocations and lock operations for each client call, not measured. A tenant that interleaves over 48 MiB of large messages on shared
connections gets `RESOURCE_EXHAUSTED`. Without TLS, a node's log session over gRPC counts as a client's.

**Not covered.** The fixed cost of a connection, including a buffer for its largest frame of up to 256 KiB. Only the descriptor limit bounds their number.

**Test.** `crates/proto/tests/call_memory.rs`, `bytes_of_an_incomplete_frame_are_progress` and `all_accounts_of_one_tenant_leave_memory_for_another`.
