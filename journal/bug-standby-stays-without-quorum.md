# A standby stayed at a gateway that had no quorum

**Found by.** A model tester of the clients.

**Symptom.** A partition left one gateway with one log node. A minute later its standby still streamed from it, with half of the rows, although the other gateway worked.

**Cause.** The stream retried after `NoQuorum`, and its keepalives kept `wal_receiver_timeout` from expiring. Only the loss of every log node ended a connection.

**Fix.** `NoQuorum` ends the stream with SQLSTATE 57P03. A login needs a quorum too, because libpq tries its next host only after an error there.

**Cost.** Each login reads the commit LSN once more. While no gateway has a quorum, standbys reconnect and log errors instead of waiting.

**Test.** `postgres::replication::gateway_without_a_quorum_sends_its_clients_to_the_next`.
