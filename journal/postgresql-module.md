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
primary, including those of `init`. The two runs: `ingest` is down and the primary crashes after a local commit, which in one run a quorum had received, and
in the other not. The restarted primary has the same disk and no connection in both, and must answer reads in the first. [A later fix](bug-unconfirmed-rows-on-primary.md) drops that premise.

## Standbys that stream

`restore-wal` refuses `primary_conninfo`, which it reads with `postgres -C`. Starting that program takes about 15 ms of processor time. A reload between its last call and the
end of the log would still start a stream, so the module also fixes an empty `primary_conninfo`. With the module, one check for each start is
therefore enough. Without it, each poll checks.

## A former primary's slot

A primary that rejoined as a standby kept its slot, which filled its disk. No walbroker process connects to a standby, and `restore-wal` has no password.

| Option | Verdict |
|---|---|
| Remove the slot's directory at a start with `standby.signal` | Too early. Patroni restarts a crashed primary as a standby and may promote it, and the slot retains the WAL that is not yet ingested. |
| **A background worker drops it once replay is on a later timeline** | Chosen. It is registered only on a standby with such a slot, and exits afterwards. Its structure is the second that differs between versions. |

## `init` on a server without a slot

A primary that has lost its slot got a second, unlinked timeline, and its base backups recovered too few rows. Comparing its WAL with the
tenant's timelines does not tell it from a fresh copy of a template: an idle copy has the same WAL, and a busy primary has removed it. So `init`
refuses both, and a tenant's second copy needs `--independent`.

## `pg_resetwal`

At a segment boundary, `ingest` had no byte to compare. It now checks the first record's `xl_prev`, as a link already did. That check accepted any
valid record if the last segment lay wholly inside one record, so it now also refuses `xl_prev = 0`.

## Only `ingest` writes

One append by an ordinary client ended a PostgreSQL timeline for good, and `timeline status` could not say that a server lacks the module.

| Option | Verdict |
|---|---|
| A field in the catalog | It needs `cluster upgrade` first, and is wrong as soon as the server loads the module. It refuses no writer. |
| A field in `Vote` and `Elected` | Enough to refuse. But the status would forget it at each restart of a node, unless the metadata, catch-up and every compact form of a replica stored it. |
| **A tag in the writer's id** | Replicas store and copy that id already, those of 0.5.0 too. It leaves 40 random bits, which must differ only between the candidates of one term. |

No node can tell `ingest` of 0.5.0 from another writer, so the refusal begins with `cluster upgrade`. It applies only to an opening, so such an `ingest`
that still runs continues until its next start.

## A vanished `ingest`

Its WAL sender held the slot for `wal_sender_timeout`: commits waited 60 s. Terminating that sender needs SQL access and a privilege, and cannot tell a
vanished process from a healthy one. The setting is per connection, so `ingest` sets 4 s for its own. The slot then works as a lease, also between two
processes that ingest many databases. The test showed a second fault: the old process, once it returned, waited for the slot forever, because only an append
tells a writer that it is fenced.
