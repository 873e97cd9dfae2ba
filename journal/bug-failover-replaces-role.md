# `failover` gave the gateways its own role

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** The gateways ingested with a role that may only replicate. After `failover --pg-user postgres` they logged in as `postgres` with that role's password, and no commit succeeded.

**Cause.** The link replaced the database's whole entry with the command's connection settings, except for the pool.

**Fix.** It keeps the role too. A standby has the roles of its primary. The address and the TLS options still come from the command, which has just shown that they work on this server.

**Cost.** Only `init --name` changes the role.

**Test.** `postgres::names::failover_keeps_the_role_of_the_gateways`.
