# Subscriptions by push

## Problem

Only a timeline's one consumer could stream. `follow_timeline` asked a quorum for the commit LSN, up to 100 ms apart, and then read. A model tester of
0.5.0 measured 51 ms at the median for sparse writes. PostgreSQL replicas and gateways need any number of readers at a few milliseconds, also while a node fails.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Long polls of `get_state` | One more round trip for the bytes, and a second failover mechanism beside the consumer's. |
| One follower stream per subscriber | The log node sends each commit once per subscriber, and a stalled one uses up its session's window. |
| One shared stream from the slowest subscriber's LSN | That subscriber, or a hung store, delays all others. |
| **One shared pair of streams at the end of the log, and reads for whoever is behind** | |

The shared stream must start somewhere. Finding the commit LSN first needs a quorum, and waits for an uncommitted tail. Instead a read-only stream follows the
standby's existing rule, and skips what is not in memory. It can then start at the timeline's first LSN, and never waits for credit, a disk or the store. The
consumer needed one new case: a primary's notice moves its position.

At its limit of streams, a replica ends the oldest instead of refusing the new one. A refusal would fail programs that worked with polling. Since each
confirmation carries the commit LSN, displaced subscribers still get every byte, at the rate of their retries.

## The end at a seal

Three rules were considered, and the first two are wrong.

1. *A replica follows a sealed term, and has committed its log.* That term may have reached no other replica, and a later seal can adopt a longer log.
2. *A quorum has the whole log of one sealed term.* It was built, and passed 200 seeds. Two of 5,000 (1073743261 and 1073745794) found an end of the log that never
   committed: a replica had voted for a second seal, and then copied the first one's log from a peer. A copy is no acknowledgement.
3. *That term is committed,* by `find_proven_commit`, which also checks the promises.

The third rule never answered after a repeated seal that was interrupted between its votes and its announcement, because each promise was then above the
followed term. Replicas completed only a first seal. They now complete every seal for which they have voted. In 20,000 seeds, no
subscription then failed a check. Three seeds raised `LogLost` on a timeline that was never written, as they did before this change.

## Latency

`cargo bench -p walbroker-end-to-end --bench subscriptions -- --tls` has the figure. The first run used the dev profile on 32 cores at a load average of about 100,
with 100 subscribers on their own connections to one gateway. Milliseconds from the writer's acknowledgement, p50 / p99:

| Appends a second | No fault | A node is killed | A node is frozen |
|---|---|---|---|
| 10 | 6.6 / 16.2 | 8.2 / 26.1 | 7.6 / 24.5 |
| 500 | 4.6 / 13.4 | 4.3 / 12.7 | 4.8 / 13.6 |

A second run, in `docs/subscriptions.md`, had a p99 of 13 to 19 ms, so the target of 10 ms is not shown through a gateway on that machine. From its due time, one record of the first
run's frozen series took 436 ms, of which at most 40 followed its commit. The cause of that slow commit was not examined.
No delivery shows a detector's 300 ms. In the simulation, with one source instead of two, `silent_loss_of_any_member_delays_no_sparse_append` fails.

On a timeline without a page server, the writer waits 2 ms for another append to carry its commit LSN, and its timer rounds that up. Announcing at once would
remove most of the remaining delay, but doubles the messages of a writer that waits for each commit. It was left as it is.
