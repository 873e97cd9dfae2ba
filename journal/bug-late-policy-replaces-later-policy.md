# A late change replaced a later, acknowledged one

- **Found by** three model testers, of retention, of histories through gateways, and of the catalog.
- **Symptom.** `retention set --max-age 1s` timed out at a frozen node, or failed over from a slow gateway. The operator set `unlimited`. The first request then
  arrived, and the log expired. Limits and databases behaved alike, and a delayed creation revived a released hold.
- **Causes.**
  1. `Footprint` listed nodes and timelines by hand, and no table had a conflict key.
  2. A gateway chose the base version when a call arrived, and chose another after each conflict.
  3. A request without effect left no trace, so repeating the current policy stopped nothing. The same held for a consumer and a node's state.
- **Fix.**
  1. Each line of `define_tables!` has a kind, from which the conflict keys and `has_fleet_change` are generated.
  2. `SetRetentionPolicy`, `CreateHold`, `AddDatabase` and `RemoveDatabase` carry `base_version`, which the gateway never renews. Zero fails with the current version,
     as `previous_term` does with the term. A gateway of 0.6.0 ignores the field, so clients need no fallback, which a new call for the version would have needed.
  3. A batch lists each entry that a request sets, with its value, even if that is unchanged. Applying it is idempotent, so no format has changed.
- **Rejected.** A version for each scope needs a format level, and tells nothing that the last 4,096 batches do not. Conflicts for every table would serialize
  the three reports of each deletion, and the expiries of a family of branches, whose values the commit derives anyway. A policy's author does not renew its version
  either: a command that was stuck for a minute would then replace what the operator has set meanwhile.
- **Cost.** Through a gateway, a policy change or a hold's creation takes one more call and one more confirmation of the catalog's end. Creations of holds on one
  timeline no longer share a commit. Of two overlapping changes of one policy or limit, one can fail.
- **Not covered.** A gRPC caller that omits `base_version`, which [a policy now requires](bug-late-call-without-base-version.md), is protected only from delays behind the gateway. `postgres init --name` with an unchanged entry commits nothing,
  because waking a database must not need the store, so it does not stop a `postgres remove` that has timed out.
- **Tests.** `tests::late_changes` in `catalog`, `gateway::late_changes`, and `administrator_adds_lists_and_removes_a_database_with_grpc`.
