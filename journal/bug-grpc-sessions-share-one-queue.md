# One gRPC client delayed all others

**Found by.** A model review of the documented limits of 0.4.0.

**Symptom.** While admission deferred one gRPC session, the node read no other gRPC client of any tenant.

**Cause.** The sessions of a class shared one first-in, first-out queue of 8 MiB.

**Fix.** Each session has its own queue, and they are read in rotation like framed sessions. Beside the shared 8 MiB, a session may queue 16 KiB and the one batch
that it formerly held while it waited.

**Cost.** Up to 16 KiB per session. While others hold the 8 MiB, a session passes large batches one at a time. Throughput was not measured.

**Test.** `deferred_grpc_session_delays_no_other_grpc_client`.
