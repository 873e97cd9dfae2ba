# Two standbys with one name confirmed the commits of a sealed primary

**Found by.** A model tester of the clients and connectors.

**Symptom.** With `synchronous_standby_names = '2 (walbroker, walreceiver)'`, the old primary acknowledged commits after a failover.

**Cause.** PostgreSQL counts connections, not names. The manual and the check of the setting assumed one standby for each name.

**Fix.** `failover` and a linking `init` refuse the names that standbys share by default: `walreceiver` and the server's `cluster_name`.
The manual and the error require a unique name.

`pg_stat_replication` shows a name that an operator has set twice, and no command read it. Now `failover` and a linking `init` refuse a
server with two such standbys, and `ingest` logs an error every 30 s. It stays connected, because PostgreSQL would otherwise confirm every
commit through those two. This reports the mistake before a failure, but does not prevent the loss. A role without SQL access sees nothing.

**Why no fix is possible for a name that an operator sets twice.** Take two runs in which a partition separates the primary and its one
standby from every walbroker process, and the operator then seals the timeline. In the second run, another standby with the same name
connects to the primary after the partition. walbroker receives the same messages in both runs. It must complete the failover in the first,
so it does in the second, where PostgreSQL counts two connections and confirms commits with no message from or to walbroker. Refusing every
list with a second name would not close this either: `failover` reads only the new primary's setting, and the old one's can be reloaded
during the partition. `synchronous_standby_names` has no form that requires one name and also one of the others.

**Cost.** A single synchronous standby with a default name must be renamed before a failover. Each `ingest` opens one short SQL session every
30 s, or causes one refused login for each stream. A listed standby's lost connection counts as a second standby until `wal_sender_timeout`,
and can delay a failover to its upstream by that long.

**Test.** `postgres::standbys::failover_refuses_a_synchronous_standby_name_that_is_a_default`,
`failover_refuses_a_server_whose_standbys_share_a_synchronous_name` and `ingest_reports_two_standbys_with_one_synchronous_name`. The remainder is
`known_issue_two_standbys_with_one_name_confirm_commits_after_a_seal`.

**Since 0.6.0.** [The module](postgresql-module.md) ends this, and its tests replace those above.
