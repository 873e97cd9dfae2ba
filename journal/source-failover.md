# Source failover

[Two paths](two-paths.md) has since replaced this design.

## Problem

A rack goes silent without resetting its connections. Delivery must resume within 500 ms, with or
without a broker. Busy CPUs must not cause source changes, and no survivor may end with more than 1.25
times the mean number of streams.

## What all options share

- The consumer keeps a session open with every member and subscribes without asking first. The replica
  refuses if it is behind. A failover costs the suspicion timeout plus one round trip.
- Timeouts run on a clock that advances by at most 60 ms per tick. A paused or backpressured consumer
  therefore needs five ticks, each after reading its sockets, before it suspects a link.
- A suspected session stays open, and a stream keeps its source until a candidate has reached its position.
- Lag is the time that a source takes to reach one LSN that another replica reported. A difference in
  bytes between two reports would grow with the write rate and the age of the reports.
- A log node is polled every 2.5 s unless a provably recent report of it has arrived. This needs no notion
  of "the broker is down", and covers a stale broker too. Its cost is that a wholly idle fleet is polled.

## Detection and handover

Real processes of a development build at `5d09821` on a shared 32-core machine: 6 log nodes in 6 racks,
2 page servers, 2,000 timelines at one append a second and 20 at 50, for 8 s. The policies alternated,
three runs each, selected by `--set fleet.page_server_settings.source_detection=adaptive` and likewise
`source_handover`. In "rack loss" one rack is paused for 3 s. In "short pauses" each log node is paused
for 400 ms, a second apart, so that every source change is avoidable. Cells give the range of the runs.

| Detection | Handover | Rack loss: stall p99, ms | Short pauses: stall p99, ms | Short pauses: source changes |
|---|---|---|---|---|
| fixed | immediate | 227 to 303 | 281 to 297 | 2,690 to 2,710 |
| **fixed** | **hedged** | 270 to 274 | 283 to 297 | 1,088 to 1,133 |
| adaptive | immediate | 285 to 297 | 401 to 408 | 336 to 347 |
| adaptive | hedged | 256 to 287 | 406 to 408 | 132 to 145 |

Hedging starts a second stream at the suspicion, and switches only if that stream delivers new bytes first.
It removes 60% of the avoidable changes and adds no stall. A permanent second stream was not built: it
doubles the bandwidth, and needs two epochs to be valid at once.

Adaptive detection removes 88%, because the first pause raises the timeout for the others. The price is
that a real failure in the next 15 to 30 s is detected later, by construction after up to 1 s. Fixed detection
is the default because it bounds the stall. These runs do not measure saturated CPUs or the reference fleet.

## Selection

The test in `crates/core/src/consumer/tests/balance.rs` has 10 consumers, 2,400 timelines and 4 racks of 3
scripted log nodes, of which one per rack holds twice the replicas. One rack goes silent.

| Selection | Load ratio, skewed placement | Load ratio, "rack loss" above |
|---|---|---|
| most advanced | 2.30 | 1.03 to 1.04 |
| **load-weighted** | 1.12 | 1.01 |

The test's replicas are equally advanced, so "most advanced" there shows what ignoring the load costs. The
load-weighted choice is a rendezvous hash with weight `stream_count ^ -16`. Loads come from heartbeats, so
it works without a broker. Between heartbeats each consumer assumes that all others repeat its choices.

### First sources

Once a link became eligible only with its first heartbeat, the reference fleet's load ratio rose from at most 1.13 to
between 1.22 and 1.44. The imbalance was there before any fault. The first guess was that heartbeats carried the count
of the last sweep, up to a second old. An exact count (`a622721`) gave 1.14, 1.36 and 1.19, so that was not the main cause.

During a bulk creation, streams wait for their chosen node to create its replicas, and no heartbeat counts them. The
slowest node therefore looked idle and attracted the most: a ratio of 3.8 in a scripted test. For a first source, each
consumer now weighs nodes by its own streams, the waiting ones included (`73ab4b7`). Creating 200,000 idle timelines on a
busy machine gave a ratio of 1.30 before that change, and 1.06 and 1.04 after it.

Streams do not move back. A returning node gets streams only from later failovers and new timelines, and
after a restart of the whole fleet the first nodes to return keep more than their share.

## Slow sources

A rack that was cut off from the writers alone [stayed the source](independent-check.md). It learned each commit from
the same report as the consumer and fetched it 250 to 500 ms later, always within the 1 s lag timeout.

| Option | Assessment |
|---|---|
| The replica reports that it misses its writer | Not built. It covers one cause, and not a slow disk or link. |
| A lag timeout of 200 ms | Not built. One slow sync would move a node's streams. |
| Repeated delays of one stream | Not built. A quiet timeline would need many late records. |
| **Repeated delays of one node** | A node that is 200 ms late in four separate seconds, under 10 s apart, is slow. |

A stream leaves a slow node only when it is late itself, for a replica that delivers the missing bytes first. That
replica's node must have at most one recent delay, so a fleet in which all nodes are late moves nothing. The usual
load weighting chooses between two such replicas.

Three runs each of `scenarios/small/slow-source.toml`, on a busy machine. The rack is the source of about 100 timelines.

| Version | Source changes | Load ratio | Delivery p99 over the 12 s cut, ms |
|---|---|---|---|
| Before | 0 | 1.09 to 1.23 | 1,163 to 1,180 |
| After | 90 to 104 | 1.04 to 1.11 | 938 to 1,020 |

The first 5 s set that p99. In the one series that was inspected, most later intervals were under 120 ms. A slow disk
takes the same path, and is tested only with scripted nodes. A periodic timeline whose reports always come late in its
period never reveals a delay shorter than that period, and stays.

## Removed options

Immediate handover and most-advanced selection are removed. `971f5c7` is the last commit that has them, as
`source_handover` and `source_selection`. Adaptive detection remains as `source_detection`, off by default.
