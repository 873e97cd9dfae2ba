# A read never completed on a slow link

**Found by.** A model tester of the clients.

**Symptom.** At 2 Mbit/s, `timeline read` printed nothing in 60 s while the link carried 15 MB. After the fix: 4 MiB in 22 s.

**Cause.** Only a complete frame counted as a response, so the session was closed after 3 s and the retry began the same frame
again.

**Fix.** `SocketSet` reports the progress of a slow frame every 50 ms. That keeps the session open, also between log nodes, and
restarts the timeout of each operation that the node has not yet answered.

**Cost.** Such an operation times out only after the node's slow frames end. A read may still be hedged to all three replicas.

**Test.** `log_client::timeouts::frame_that_outlasts_the_session_timeout_is_read` and
`reader::tests::slow_frame_postpones_the_timeout_only_of_unanswered_operations`.

**Same mistake.** Both ends of a gRPC session, which `BodyProgress` now covers:
`both_ends_of_a_grpc_session_see_the_progress_of_a_slow_message`.
