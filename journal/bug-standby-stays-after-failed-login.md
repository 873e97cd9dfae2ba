# One gateway's expired certificate stopped standbys that listed another

**Found by.** A model tester of the clients.

**Symptom.** Every attempt ended with `certificate verify failed` for the first host, and the standby kept answering from old data.

**Cause.** libpq tries no other host after a failed TLS handshake. The module rotated the hosts only after a timeout.

**Fix.** It rotates them after any failed login. `pg_receivewal` has no module, and needs [a closed listener](bug-receivewal-stays-at-expired-gateway.md).

**Cost.** None.

**Test.** `postgres::replication::standby_leaves_a_first_host_that_refuses_its_login`.
