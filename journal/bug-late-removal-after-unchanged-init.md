# An unchanged `postgres init --name` does not stop a timed-out `postgres remove`

**Found by.** The developer of [the fix for late catalog changes](bug-late-policy-replaces-later-policy.md), as its remainder.

**Symptom.** The removal takes effect after `init` has succeeded. Gateways stop ingesting, and commits wait.

**Cause.** Only a commit of the entry makes an earlier change conflict, and `initialize_database` commits nothing if the entry is unchanged.

**Partial fix.** `init --name` commits the unchanged entry too. A start of a database must not need the store, so it gives that up after 3 s, and warns.

**Cost.** One catalog commit for each repetition, and up to 3 s in a store outage.

**Open.** A removal that is delayed beyond an `init` in a store outage. Only the store orders two changes, so an `init` that cannot write there either fails or stops nothing.
A deadline in the removal does not help, because the store applies a late PUT whatever its content.

**Tests.** In `postgres::gateways`: `unchanged_init_stops_a_delayed_removal` and `known_issue_delayed_removal_detaches_a_database_after_an_init_in_a_store_outage`.
