# `failover` gave the gateways its own role

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** The gateways ingested with a role that may only replicate. After `failover --pg-user postgres` they logged in as `postgres` with that role's password, and no commit succeeded.

**Cause.** The link replaced the database's whole entry with the command's connection settings, except for the pool.

**Fix.** It keeps the role too. A standby has the roles of its primary. The address and the TLS options still come from the command, which has just shown that they work on this server.
A loopback address or a socket directory in place of a remote address is refused before the seal.

**Cost.** Only `init --name` changes the role.

**Tests.** `postgres::names::failover_keeps_the_role_of_the_gateways` and `failover_refuses_a_local_address_in_place_of_a_remote_one`.
