# `failover` accepted a server whose commits need not wait for `ingest`

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands, from the source.

**Symptom.** It linked a standby with `ANY 1 (walbroker, other)`, and a promoted server with an empty `synchronous_standby_names`.

**Cause.** The check required only a non-empty setting, and ran only on a standby.

**Fix.** It parses the setting, which must have the application name, no wildcard, and fewer other names than the required count.
A promoted server is checked before its seal and link.

**Cost.** `failover` needs the `--pg-application-name` of `ingest`, and refuses `*`.

**Test.** `standby_is_required_only_if_no_other_can_replace_it`,
`postgres::standbys::failover_refuses_a_server_whose_commits_another_standby_can_confirm` and
`failover_refuses_a_promoted_server_that_commits_asynchronously`.
