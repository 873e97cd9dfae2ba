# Two standbys with one name confirmed the commits of a sealed primary

**Found by.** A model tester of the clients and connectors.

**Symptom.** With `synchronous_standby_names = '2 (walbroker, walreceiver)'`, the old primary acknowledged commits after a failover.

**Cause.** PostgreSQL counts connections, not names. The manual and the check of the setting assumed one standby for each name.

**Fix.** `failover` and a linking `init` refuse the names that standbys share by default: `walreceiver` and the server's `cluster_name`.
The manual and the error require a unique name. No command can enforce that for names that an operator sets twice, because the old
primary may be unreachable, and a second standby can connect to it at any time.

**Cost.** A single synchronous standby with a default name must be renamed before a failover.

**Test.** `postgres::standbys::failover_refuses_a_synchronous_standby_name_that_is_a_default`.
