# An unchanged `postgres init --name` does not stop a timed-out `postgres remove`

**Found by.** The developer of [the fix for late catalog changes](bug-late-policy-replaces-later-policy.md), as its remainder.

**Symptom.** The removal takes effect after `init` has succeeded. Gateways stop ingesting, and commits wait.

**Cause.** Only a commit of the entry makes an earlier change conflict, and `initialize_database` commits nothing if the entry is unchanged.

**Open.** An unconditional commit would make every start of a database need the store.

**Test.** `known_issue_delayed_removal_detaches_a_database_after_an_unchanged_init`. It fails if the entry is set in between.
