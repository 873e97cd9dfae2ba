# A primary that started at another address hung while health was `ok`

**Symptom.** After a clean shutdown, a copy of the data directory started on another port. Its commits waited forever. `postgres list` said `stopped`, and `status` had no finding.

**Cause.** The log nodes and gateways see the same messages whether that primary is stopped or runs elsewhere. I had accepted that as the end of the argument. But the module
sees the difference, and "a commit waits until walbroker comes" was our own rule.

These options were compared by argument.

| Option | Verdict |
|---|---|
| The module announces itself to a gateway | It needs an address, a certificate and a route in every server, and a missing route is one of the triggers. |
| Every stopped database that has gateways is `unknown` | A host that suspends databases would never be healthy, and would ignore the finding. |
| Every commit fails after 5 s without a stream | It turns each outage of the log nodes into errors, although the fleet reports those. |
| Only after a start from a clean shutdown | The moved primary can crash and start again, while the fleet still says `stopped`. |
| A warning to the waiting client | Drivers do not show it. |
| **A commit fails after 5 s, until one has found a stream since the start** | Chosen. It waits before the local commit, so the error is a certain rollback. |

**Invariant.** A commit waits without a limit only if the fleet knows that its primary has run since its last shutdown. Ingestion confirms an LSN only after it has opened
the timeline, which replaces the record of the shutdown. The module looks for that confirmation with `SyncRepGetCandidateStandbys`. `init` also confirms an LSN for a
moment, when it moves a slot back. It then tells the gateways the address.

**Status.** The new finding `primary_stopped` states the evidence: a clean shutdown, and the address that refuses connections. Its state is `ok`, and it has a sample of its own. So the
fleet's health still does not show that a moved primary refuses commits. Its clients and its log do.

**Cost.** One atomic load for each later commit. A server that no gateway reaches within 5 s of its start returns errors where it used to wait. A connection attempt to a machine that
is off took 30 s, with pauses of up to 16 s between SYNs, so it now ends after 4 s.

**Test.** `primary_that_starts_at_another_address_refuses_commits_until_it_is_added`. The harness raises the timeout for other tests, since a loaded machine can start `ingest` late.

## Whether 5 s covers a restart

A review found that no test let a first commit succeed with the default. These are the durations of an `INSERT` that starts as soon as the server accepts writes, with
PostgreSQL 15, two gateways and loopback. The first three rows are of a development build, at a load average of about 180 on 32 cores. The last is of a release build, at
real-time priority and on tmpfs. Each figure is one run. Replicas hibernate after 30 s.

| Event | Down for at most 1.2 s | 40 s | Over 2 min |
|---|---|---|---|
| Clean restart | 0.05 to 0.59 s (5 runs) | 0.31 s | 0.08 s |
| Crash | 0.05 to 0.48 s (5 runs) | 0.23 s | 0.05 s |
| Failover, from the promotion | 0.60 to 0.75 s (3 runs) | 0.64 s | 0.69 s |
| Crash with 0.25, 1, 1 and 3 GiB of WAL since the checkpoint | 0.45, 1.27, 0.94 and 3.31 s | | |

The suspected cause was a retry backoff, but there is none: a gateway tries twice a second. The last row is the fault. A crash moves the slot back to the checkpoint, and
ingestion compares all that WAL before it confirms any. That takes about 1 s for each GiB here, and by calculation 9 s at 1 Gbit/s. So a busy database would refuse
commits after a crash, with a hint to run `init`.

| Option | Verdict |
|---|---|
| A longer default | `max_wal_size` has no bound, and a moved primary would report its error later. |
| Any connection of walbroker counts as the first stream | A gateway that then refuses the server, or a failed `init`, would leave commits waiting forever. |
| **The timeout pauses while walbroker has a replication connection** | Chosen. Failing attempts still use it up. The run with 3 GiB committed with a timeout of 1 s. |

Its cost is that a process which freezes with an open connection makes a first commit wait instead of fail.

The tests in `first_commits.rs` use the default. They first accepted one success in five attempts, which a review rejected as a rerun until it passes, so now the first must succeed.
That review also found that a process that freezes before it streams would pause the timeout forever, with health `ok`. The pause now ends after 30 s.

**Prepared transactions.** The first hint said "rolled back" for `COMMIT PREPARED` and `ROLLBACK PREPARED` too, although their transaction remains prepared. They now have their own.

## Why the health stays `ok`

This was examined again for 0.7.0. Take one run in which the primary stays stopped, and one in which it starts where no gateway looks. Every node gets the same messages in both, so any
rule gives both the same health. `degraded` would be wrong for each suspended database, and `ok` is wrong for the moved one. Only a message from the server can differ, which needs an
address and a certificate in each server: a new setting. The finding `primary_stopped` and the commit's error remain the evidence.
