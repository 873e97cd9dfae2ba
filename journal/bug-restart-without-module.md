# A restart that dropped the module acknowledged every commit

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** `ALTER SYSTEM SET shared_preload_libraries` replaced the list. After the restart, 130 rows were acknowledged, and the promoted server had 100.

**Cause.** The module set `synchronous_standby_names` only in memory. `init` saw that value and wrote nothing, so without the module the setting was empty.

**Fix.** If the configuration has another value, the module appends the setting to `postgresql.auto.conf` at the server's start, and refuses to start if it cannot. That also covers
promoted and rewound servers, and roles that may not run `ALTER SYSTEM`. Refusing to start without the setting would have stopped every server that followed the documents of 0.6.0.

**Cost.** A copy that is meant to run without walbroker must also remove that line.

**What remains.** No code of ours runs in such a server. It still reports a cancelled commit, or one with `synchronous_commit = local`, as a success. So does
any commit if the same restart also clears the setting. Ingestion refuses that server, so the database is `absent` within seconds.

**Test.** `postgres::module::commit_waits_after_a_restart_has_dropped_the_module`.
`known_issue_local_commit_succeeds_after_a_restart_has_dropped_the_module` shows what remains.
