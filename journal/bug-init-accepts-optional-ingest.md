# `init` linked a promoted server that commits without `ingest`

**Found by.** A model that reviewed the PostgreSQL commands, from the source.

**Symptom.** `init` succeeded on a recovered server with an empty `synchronous_standby_names`. Its commits returned before any log
node had them, although the manual says that they wait.

**Cause.** Only `failover` checked the setting.

**Fix.** Every link checks it. The first timeline of a lineage is exempt, because the manual sets the name after `init`.

**Cost.** A promoted server needs the setting before `init`, not after it.

**Test.** `postgres::initialization::init_refuses_a_promoted_server_that_commits_asynchronously`.
