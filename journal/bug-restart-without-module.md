# A restart that dropped the module acknowledged every commit

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** `ALTER SYSTEM SET shared_preload_libraries` replaced the list. After the restart, 130 rows were acknowledged, and the promoted server had 100.

**Cause.** The module set `synchronous_standby_names` only in memory. `init` saw that value and wrote nothing, so without the module the setting was empty.

**Fix.** If the configuration has another value, the module appends the setting to `postgresql.auto.conf` at the server's start, and refuses to start if it cannot. That also covers
promoted and rewound servers, and roles that may not run `ALTER SYSTEM`. Refusing to start without the setting would have stopped every server that followed the documents of 0.6.0.

**Cost.** A copy that is meant to run without walbroker must also remove that line.

**Second fix.** No code of ours runs in such a server, so it still reported a cancelled commit, or one with `synchronous_commit = local`, as a success. The module now registers a resource manager
without records, and saves its name in `wal_consistency_checking`. PostgreSQL refuses to start with a name that no preloaded library has registered, and quotes it.

| Option | Verdict |
|---|---|
| `session_preload_libraries` | Argued. The saved line would hide each later change of a setting that operators use. |
| `default_transaction_read_only`, which the module overrides | Argued. `BEGIN READ WRITE` passes it, and the override would hide the settings of roles. |
| **`wal_consistency_checking`** | Built. Only developers set it, and [their value in that file](bug-saved-consistency-checking-stays.md) is kept. |

**Its cost.** A copy without walbroker, and a return to the module of 0.6.0, must remove that line too. A restart that clears both settings still drops the protection, so [`RESET ALL` is refused](bug-reset-all-drops-module.md).

**Tests.** `postgres::module::server_does_not_start_without_the_module`, and `commit_waits_after_a_restart_has_dropped_the_module`, which first removes the second line.
