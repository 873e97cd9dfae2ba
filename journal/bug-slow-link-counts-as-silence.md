# On a slow link, clients took healthy gateways for dead

**Found by.** A model tester of gateways and their clients.

**Symptom.** At 3 Mbit/s, `timeline append` with two gateways failed with "no answer to a ping", and Python's `read` with "ping timeout".

**Cause.** A ping or its answer queues behind a message of 1 MiB, whose bytes did not count as activity. Each reconnection started the message again.

**Fix in Rust.** Every byte from the connection counts. During an upload the gateway had nothing to send, because it sees only whole HTTP/2 frames of 256 KiB. The client now sends an empty batch before one of 16 KiB or more,
and the gateway sends heartbeats until the next batch is complete. A gateway of 0.6.0 ignores it. Acknowledgements of TCP were no option, because a frozen gateway's kernel sends them too.

**Fix in Python and Node.** Their gRPC libraries do not show bytes. After two silent connections in a row, the next one allows a ping 8 s instead of 2 s, and then 32 s. One frozen gateway causes only one silence, so it is still left after 3 s.

**Wrong guess.** gRPC's core has a keepalive timeout that any byte cancels, beside the ping timeout. In grpcio 1.86.1 it never fired: with 2 s for it and 60 s for pings, a frozen proxy went unnoticed for the 20 s of the experiment.

**Cost.** One empty message for each large batch. On a slow link, Python and Node lose two attempts, about 6 s, and keep the longer timeout until that connection fails. Node also counts two dropped connections within 12 s.

**Tests.** `rust_client_counts_the_bytes_of_a_slow_message_as_answers`, and the row `SlowLink` of the fault table in `client_faults.rs`, which runs all three clients.
