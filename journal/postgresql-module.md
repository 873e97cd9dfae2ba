# A PostgreSQL module, and one supported set-up

## Problem

PostgreSQL's wait for a synchronous standby is advisory. With 0.5.0, each of these gave a client a success for a commit that a failover lost:
a cancel request or a procedure's `statement_timeout`; `synchronous_commit = local`; an empty or reloaded `synchronous_standby_names`; two
standbys with one name. The first needs only default settings. [The earlier argument](bug-cancelled-commit.md) that no fix exists assumed that
the server loads no code of ours.

## Options

| Question | Option | Verdict |
|---|---|---|
| A changed `synchronous_standby_names` | Check the setting before each commit | Incomplete. The checkpointer releases every waiting commit when it sees an empty value, and each WAL sender judges by its own copy. Both reload at other times than the backend, and the commit is local by then. |
| | Wait again after the commit, for the slot's position | The transaction is visible by then, and the slot's structure differs between versions. |
| | **Set it with `PGC_S_OVERRIDE` at the start** | No file can change it, so no process ever has another value. One call. |
| A cancellation | Block SIGINT | A thread of another extension would receive it, and run PostgreSQL's handler. |
| | **Replace the handler from pre-commit to commit** | Two system calls for each writing transaction. |
| The deferred cancellation | Always deliver it | Wrong: with `log_min_duration_statement`, the client of a committed statement then gets `canceling statement`. |
| | Always drop it | A procedure that commits in a loop would lose its `statement_timeout`. |
| | **Deliver it only if a statement continues** | `ActivePortal` tells. |
| `synchronous_commit = local` | Raise it silently | The session asked for other latency and gets no hint. **An error** names the setting. |
| Another standby named `walbroker` | **Refuse it without our startup parameter** | The start of a connection is a transaction, so the same callback sees it. |
| Bindings | `pgrx`, or `bindgen` | One build for each version, and headers and libclang for `cargo test --workspace`. |
| | **Declare the symbols by hand** | None dereferences a structure: `CreateCommandTag` recognizes `COMMIT PREPARED`, and `GetBackendTypeDesc` autovacuum. Only the magic block differs, and it is built at load time. One file serves 15 to 18. |
| When it is active | Only after `init` | That needs a marker that survives a base backup and a dropped slot, and that every process sees at once. **Loading the module is that marker.** The cost: create roles before loading it. |

## What remains

A terminated backend, or a restart, makes a local commit visible before walbroker has it. Its client gets no result. Deferring SIGTERM too would
leave no way to free connections in an outage, and would not cover a crash. Making every later read wait would stop all reads of a restarted
primary, including those of `init`.

## Standbys that stream

`restore-wal` refuses `primary_conninfo`, which it reads with `postgres -C`: about 15 ms of processor time. A reload between its last call and the
end of the log would still start a stream, so the module also fixes an empty `primary_conninfo`. With the module, one check for each start is
therefore enough. Without it, each poll checks.

## `init` on a server without a slot

A primary that has lost its slot got a second, unlinked timeline, and its base backups recovered too few rows. Comparing its WAL with the
tenant's timelines does not tell it from a fresh copy of a template: an idle copy has the same WAL, and a busy primary has removed it. So `init`
refuses both, and a tenant's second copy needs `--independent`.

## `pg_resetwal`

At a segment boundary, `ingest` had no byte to compare. It now checks the first record's `xl_prev`, as a link already did. That check accepted any
valid record if the last segment lay wholly inside one record, so it now also refuses `xl_prev = 0`.
