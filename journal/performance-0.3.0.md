# The published figures of 0.3.0

Figures that name version 0.2.0 or an earlier one have not been measured again, except in [losing a rack](#losing-a-rack).

## Reference fleet

90 log nodes in 6 racks, 50 page servers and a broker carry 200,000 active timelines, 300,000 appends/s and 50 MB/s,
open-loop. The 9,900 busy timelines have 32 KiB segments, for about 400 uploads/s, and the others 16 MiB. Store requests take
25 ms at the median and 200 ms at p99. Node settings are the defaults. The fleet shares one virtual machine with the load and
the S3 service: 32 vCPUs (AMD EPYC, CPU family 25), 125 GiB and one ext4 disk. A run takes two minutes and leaves 10 to 15 GB.

Each figure is the worst of three runs of a release build, unless stated. [The journal](reference-fleet.md#two-paths-and-followers-against-020) has every run.

### Losing a rack

A rack's log nodes and page servers are frozen for 10 s. Version 0.2.0 ran in alternation, under the same harness and without
read probes. No run broke a promise, or failed an append or a read.

```sh
cargo build --release
target/release/walbroker scenario run scenarios/rack-loss.toml --set duration=35s --set faults.0.at=19s --series delivery.csv
# For 0.2.0, add: --set fleet.node_binary=OLD --set fleet.writer_binary=OLD --set probed_timelines=0
```

![The longest delivery delay of each second while a rack is frozen, for version 0.2.0 and this version](rack-loss-0.3.0.svg)

| Metric | Target | Version 0.2.0 | This version | Verdict |
|---|---|---|---|---|
| Failover stall, p99 | 50 ms | 6,849 ms | 65 ms | **Missed** in two runs |
| Failover stall, maximum | 250 ms | 7,340 ms | 209 ms | Met |
| Read stall, p99 / maximum | 50 / 250 ms | | 159 / 283 ms | **Missed** |
| Commit p99 outside; in the fault | | 455; 1,769 ms | 43; 186 ms | |
| Their ratio in one run | 1.5 | 5.8 | 5.1 | **Missed** |
| Delivery p99 outside; in the fault | | 194; 5,636 ms | 11; 19 ms | |
| First record on an idle timeline; `get_page`, p99 | | 1,753; 889 ms | 100; 14 ms | |
| Replacing the rack's streams | 10 s | 1.0 s | 5.1 s | Met |
| Catch-up of the rack | | 3.6 s | 6.8 s | |
| Source load ratio | 1.25 | 1.17 | 1.03 | Met |
| Cores of log nodes; page servers; writers | | 16.3; 5.8; 4.0 | 12.3; 6.8; 2.9 | |
| Peak memory of a log node | 320 MiB | 130 MiB | 332 MiB | **Missed** in two runs |
| Peak memory of a page server | | 144 MiB | 323 MiB | |

These runs are easier than the scenario file, which lasts 60 s with the fault at 35 s. The load ends during catch-up, and the
lead-in is too short for the calm stall, so the target of 1.5 times that stall is not checked. The harness reported its store
as saturated in all six runs, and its load generator in two of this version's, so the delays are not the fleet's alone.

With only the rack's log nodes frozen (`source-loss`), one run **missed** the target of 30 / 100 ms, with 236 / 453 ms. Its load
generator was saturated, and commit p99 was 1.1 s outside the fault. On a fifth of the fleet with 8 vCPUs, a development build
ran [seven kinds of log node fault](two-paths.md#other-faults) once each, and stalled for at most 14 / 26 ms. A rolling
restart of that fleet **missed** the same target, with 207 / 260 ms.

### Without a fault

`scenarios/reference-fleet.toml --set duration=20s`, where the file has 65 s. One run reported its store as saturated.

| Metric | Target | Result | Verdict |
|---|---|---|---|
| Log node cores | 9 | 11.8 | **Missed** |
| Page server cores, with followers | 4 | 5.5 | **Missed** |
| Writer cores | 3 | 2.0 | Met |
| Commit p99 | 30 ms | 31.5 ms | **Missed** in one run |
| Delivery p99 | 20 ms | 10 ms | Met |
| `get_page` p99 | 30 ms | 9 ms | Met |
| First record on an idle timeline, p99 | 60 ms | 77 ms | **Missed** |
| Peak memory of a log node | 320 MiB | 349 MiB | **Missed** in two runs |

These three roles use 2.6 times the CPU of the roofline, which took 6.9 to 7.5 cores on the same machine. The roofline is a bare
program, outside this repository, with the fleet's processes, two stream copies and synced writes every 8 ms. It has no
followers, terms, checksums, index, uploads or checkpoints, and it stalls for 17 ms at p99 when a rack's log nodes freeze.

[Development builds](framed-sessions.md#measurements) **missed** three more targets, in one run each. Log nodes used 5.3
cores in `light-load` (target 5), and [1.6](replica-table.md#measurements) in `idle-fleet` on 8 vCPUs (target 1).
`triple-load` saturated all 32 vCPUs: appends failed, and commit p99 was 14 s (target 60 ms). That build had no
[overload control](../docs/overload.md), with which only a fifth of that scenario has run, without a violation.

### Other scenarios, on version 0.2.0

The worst of [three runs](reference-fleet.md#version-020) with the scenario files of 0.2.0, which add no store latency,
checkpoint every 10 s, and raise `batch_interval` to 8 ms on log nodes and 4 ms on page servers.

| Metric | Target | Scenario | Worst run | Verdict |
|---|---|---|---|---|
| Source changes with no fault | 0.1% a minute | all but `fleet-growth`, which moves replicas | 0.024% | Met |
| PUT amplification | 1.02 | `rack-bounce` | 1.00 | Met |
| Lease changes with no segment waiting | 0 | `rack-bounce` | 0 | Met |
| Lease changes after the rack's return | 0 | `rack-bounce` | 2 of 613 | **Missed** in one run |
| Lease or source changes as the broker restarts | 0 | `broker-restart` | 0 | Met |
| View rebuild under the whole load | 1 s | `broker-restart` | 1.6 s | **Missed**; met by [the broker alone](#cases) |
| Upload lag, maximum; trim lag, p99 | 15 s; 3 s | `rack-bounce` | 6.4 s; 0.16 s | Met |
| Serving after a restart, 15 log nodes at once | 2 s | `rack-bounce`, `rack-outage`, `rolling-restart` | 1.0 s | Met |
| Catch-up of a rack after 60 s | 15 s | `rack-outage` | 3.4 s | Met |
| Creating 200,000 timelines | 10 s | all | 2.4 s | Met |
| Stall in a rolling restart, maximum | 100 ms | `rolling-restart` | 473 ms | **Missed** |
| Rebuilding an empty disk; commit p99 meanwhile | none; 2x | `node-replacement` | 4.9 s; 1.2x | Met |
| Moving a dead node's 6,683 replicas | none | `node-removal` | 25 s | |
| Adding two nodes and rebalancing | none | `fleet-growth` | 40 s | |

### A machine per node

Log nodes and page servers each had a 2-vCPU machine. The whole load was offered, and a sixth of the timelines was
recorded and checked. Each row is one run of version 0.1.0.

| Fault | Stall p99 / max ms | Delivery p50 / p99 ms | Commit p99 outside / in the fault, ms |
|---|---|---|---|
| A rack frozen | 328 / 354 | 27 / 81 | 362 / 362 |
| A rack cut off with the broker down, `batch_interval` 6 ms | 360 / 430 | 39 / 118 | 289 / 422 |

Delivery **misses** its target of 10 ms. The network was a saturated user-space tunnel, so those delays say little about
a real one. The source load ratio over the recorded sixth was 1.36 and 1.40, above the target. The first run reported
one violation: the checker's read of one segment timed out, so it was not compared. See [batching](batching.md).

## Soak

`scenarios/soak.toml` runs 6 log nodes and 3 page servers for 30 minutes, with 13.3 million records, 36,000 created and
deleted timelines and 63 faults. This is one run of version 0.2.0, on four cores of a shared machine. It had no violation.

| Figure | Limit | Result |
|---|---|---|
| Memory in the last quarter over the second: log nodes; page servers; the broker | 1.15 | 1.04; 1.05; 1.01 |
| Disk use above twice the untrimmed bytes | 256 MiB | 73 MiB |
| Checkpoint storage, for at most 105 MB of live pages | 210 MB | 79 MB |
| Write amplification | | 5.8 |

## One log node

`walbroker bench log` starts three log nodes and verifies every byte. It ran on a quiet 8-vCPU machine with one ext4 disk,
and ranges cover three runs. The last row is from version 0.2.0, on a 32-vCPU machine.

| Figure | Result | Options |
|---|---|---|
| Bulk appends, disk of 1,170 to 1,360 MiB/s | 480 to 584 MiB/s: 41% to 48% of the disk | `--peer-directory /dev/shm --size 1536MiB` |
| Reads in those runs | 1,502 to 1,698 MiB/s from the disk, 1,830 to 2,002 MiB/s from segments on tmpfs | |
| 200-byte appends over 6,667 timelines | 499,000 to 553,000/s, or 526,000 to 558,000 per core | `--peer-directory /dev/shm --record-size 200 --timelines 6667 --in-flight 16000 --duration 4s --size 1GiB` |
| One closed-loop writer, all nodes on one disk | p50 0.82 to 0.90 ms, p99 1.08 to 1.14 ms | `--record-size 200 --timelines 1 --in-flight 1 --writers 1 --duration 2s --size 64MiB` |

These **miss** the targets of 75% and 1,000,000 appends/s per core; [the journal](log-store-cost.md) has the costs.
The node also reads a third of the bulk bytes back to upload them. It peaks at 309 MiB of memory.

### An aged node

Three nodes on that one disk are filled closed-loop with 200-byte appends over 6,667 timelines. They then take 10,000
appends/s open-loop for 30 s, while they still merge the fill. Each column is one run. No segment completes, and a node
in steady state holds about 52 GiB, which was not measured.

```sh
walbroker bench log --record-size 200 --timelines 6667 --in-flight 16000 --duration 600s --size 6GiB --aged-duration 30s
```

| `--size` | 1MiB | 614MiB | 6GiB | Target |
|---|---|---|---|---|
| Commit p50 / p99, ms | 3.0 / 6.9 | 3.2 / 7.5 | 4.2 / 9.5 | 1.5 times the first p99 |
| Memory at the end / peak including the fill, MiB | 63 / 76 | 97 / 192 | 121 / 216 | 320 |
| Bytes written per byte of the fill | | 2.5 | 3.1 | |
| Disk use / retained bytes, MiB | 102 / 58 | 717 / 671 | 6,243 / 6,201 | |
| Reading every timeline whole, as uploads do, MiB/s | 83 | 812 | 830 | |
| Serving after a restart / without the marker, as after a reboot, s | 0.21 / 0.17 | 0.16 / 0.16 | 0.15 / 0.18 | |
| Rebuilding an empty disk, without load, s | 0.4 | 1.6 | 15 | |

### Rebuilding an empty disk

Eleven log nodes had a 4-vCPU machine each, joined by tunnels that carried 575 MiB/s to one node. That node rebuilt its
replicas from the other ten under load. Cells are the worst of three runs at `ad08d05`, before version 0.2.0; the
[journal](catch-up.md) has the command. The targets are half of the limit, and twice the usual commit p99.

| Case | MiB/s | Share of the link | Commit p99 over its usual value |
|---|---|---|---|
| 4.4 GiB | 420 | 73% | 1.4 |
| Mutual TLS, 1.7 GiB | 385 | 67% | 1.6 |

## Overload

These ran on an 8-vCPU virtual machine whose disk syncs about 1.2 GiB/s, with surges of 5 to 7 s. Ranges cover two or three
runs, and the other figures one. [The journal](overload.md) has each run.

| Run | Result |
|---|---|
| `scenarios/bulk-neighbour.toml` | Quiet commit p99 18 to 22 ms. Bulk 281 to 298 MiB/s, and 373 MiB/s alone. Log nodes use up to 230 MiB, 259 MiB for bulk alone and 211 MiB with the store down. |
| `scenarios/overload.toml`, offering 1.2 and 3 million appends/s to two cores | Goodput 331,000 and 368,000/s. Delivery p99 133 to 171 ms, and the other tenant's commit p99 25 to 30 ms. Commit p99 is 13 to 19 ms from 2 s after the surge. No source changes. |
| Four times `walbroker bench sessions --count 5000`, with TLS | 16,384 sessions, the node's limit, within 3.7 s. No attempt times out, and the slowest refusal takes 3.4 s. |
| The overload scenario at 1.2 million appends/s, with both tenants on the same sessions | Goodput 348,000/s. The other tenant loses no append, but its commit p99 is 252 ms. |

At its full length, the overload scenario met its bounds in four of six runs, with a goodput of 306,000 to 387,000/s. The
other two **miss** the 30 ms for commit p99 after the surge, with 154 and 537 ms. None broke a promise or changed a source. The
bulk scenario ran once at its full length and **misses** its bounds: quiet commit p99 is 60 ms, and 219 ms after the surge.

## Broker

`walbroker bench broker` loads a real broker process open-loop through the client library, with one connection per
node. Its defaults are the reference fleet: 200,000 timelines on 90 log nodes and 50 page servers, which all publish every
50 ms. That is 800,000 updates/s (`--rate` counts the log nodes' 600,000) and 2,400,000 deliveries/s. All four positions
change in every update. Subscribers check each value, the order and every final value, and no run below had an error.

Each figure is the worst of three runs of a release build, over loopback on an 8-vCPU virtual machine (AMD EPYC, CPU
family 26) that also ran the load. In the cases marked *, only the log nodes published, on 32 vCPUs of family 25.
The journal has [the runs](broker-baseline.md), and [those marked *](broker-threads.md).

### Beside Valkey

Both run the same workload on one thread, in alternation. A rate is sustained with p99 under 100 ms and at least 99% of
the deliveries made. Valkey's publishers know each timeline's subscribers and send each of them one batch per interval,
pipelined and without replies.

```sh
walbroker bench broker --find-max-rate --rate 3000000 --duration 3s --publish-interval 50ms \
  --broker-argument=--io-threads=0 --valkey-server "$(command -v valkey-server)"
```

| Publish interval | Rate | walbroker: updates/s; cores | Valkey 9.1: updates/s; cores | Ratio of deliveries per core |
|---|---|---|---|---|
| 50 ms, as real nodes | highest | 2,580,000; 0.73 | 1,540,000; 1.0 | 2.0 to 2.3 |
| 100 ms | highest | 2,440,000; 0.73 | 2,450,000; 1.0 | 1.5 to 1.6 |
| 1 s | reference | 800,000; 0.44 | 800,000; 0.54 | **1.0** to 1.4 |

So the broker is level with Valkey at the smallest ratio, and **misses** its targets of 3,000,000 updates/s and 10 times.
The load generator shares the machine and may limit the highest rates. The broker uses 179 MiB against 36 MiB, because it
also finds the subscribers and stores every report, for snapshots, conflation and queries.

### Cases

The targets for the reference fleet are 0.5 core, 200 MiB, a p99 of 50 ms, and 2% of a core per log node's client. A view
rebuild, or catching up after a freeze, may take 1 s. Ten fleets may take 4 cores, 2 GiB and a p99 of 100 ms. Misses are bold.

| Case | Arguments | Cores | Peak RSS MiB | Delay p99 / max ms | Other |
|---|---|---|---|---|---|
| Reference fleet | `--duration 10s` | 0.41 | 174 | 40 / 49 | client: 1.4% |
| Evenly spread | `--duration 6s --publish-interval 10ms` | **0.71** | 173 | 44 / 55 | client: **2.2%** |
| One burst a second | `--duration 6s --publish-interval 1s` | 0.44 | 178 | 48 / 66 | |
| Hot timelines | `--duration 6s --hot-timelines 100` | 0.44 | 178 | 42 / 54 | 139 subscribers each |
| Mutual TLS* | `--duration 10s --certificates DIR` | 0.36 | 172 | 38 / 45 | |
| Worst timelines, each second | `--duration 6s --case queries` | **0.56** | 174 | 40 / 50 | slowest query: 281 ms |
| Restart after 2 s down | `--duration 6s --case restart` | | 176 | | view rebuild: 827 ms |
| A third frozen for 60 s | `--duration 80s --case frozen-subscribers` | **0.504** | 181 | 42 / 115 (the others) | current 925 ms after waking |
| One of two brokers killed | `--duration 12s --case killed-broker` | 0.44 | 175 | 40 / 53 | client: 1.9% |
| One of two brokers frozen | `--duration 12s --case frozen-broker` | 0.43 | 174 | 40 / 69 | client: **2.1%** |
| Overload, 4x* | `--duration 8s --rate 20000000 --publish-interval 10ms --broker-argument=--io-threads=0` | 1.0 | 173 | 463 / 606 | 86% conflated, no reconnection |
| Ten fleets* | `--duration 15s --timelines 2000000 --log-nodes 900 --page-servers 500 --rate 6000000` | 2.3 | 1,570 | **2,900** / 3,277 | 31% conflated |
| Ten fleets on huge pages* | the same, with `--broker` and a broker on [huge pages](../docs/deployment.md#requirements) | 2.4 | 1,497 | **248** / 293 | every delivery made |

Ten fleets **miss** their p99. Both rows are from a pass in which the host withheld 325 s of vCPU time. In the other two
passes it withheld under 1 s, every delivery was made, and the p99 was 151 and 91 ms, or 72 and 69 ms on huge pages. At that
size the routing thread is about 85% busy, so a stall drains slowly. The page servers' reports add a third to that load.

The client figure is an upper bound: it includes generating and checking the load, and the page servers' clients.

### Separate machines

The broker and the load each had an 8-vCPU machine (CPU family 26), joined by a user-space tunnel. Two such pairs, of
very different speed, ran each case three times, with [an earlier build](broker-threads.md#separate-machines)
and only the log nodes publishing.

| Pair | Cores | Peak RSS MiB | Delay p99 ms | View rebuild s | 120 MiB over bare TCP, s |
|---|---|---|---|---|---|
| Faster | 0.09 | 186 | **52** | **1.3 to 1.4** | 1.4 to 1.9 |
| Slower | 0.41 | 186 | **74** | **2.1 to 6.4** | 2.0 to 2.4 |

The delay and the rebuild **miss** their targets there. A rebuild sends 106 MiB, so one in 1 s needs at least 1 Gbit/s,
and these tunnels carried 0.4 to 0.7.

To load a broker on another machine, add `--broker HOST:PORT`. If that broker is restarted during the run, the report
has its `view_rebuild_ms`.

## PostgreSQL

`cargo bench -p walbroker --bench postgres -- --seconds 3` runs pgbench with each kind of synchronous standby in turn.
Cells are the median and range of three runs of version 0.2.0, with PostgreSQL 15 on a 32-vCPU machine.

| Clients | `ANY 2` of three `pg_receivewal`, TPS | walbroker, TPS | Ratio |
|---|---|---|---|
| 1 | 370 (344 to 415) | 296 (270 to 328) | 0.80 |
| 8 | 1,939 (1,938 to 2,059) | 1,595 (1,556 to 1,699) | 0.82 |
| 32 | 4,437 (4,006 to 4,449) | 3,673 (3,159 to 3,955) | 0.83 |

This **misses** the target ratio of 1. Development builds of this version miss it too: on 8 vCPUs, the ratio of the
medians of three runs was [0.88 with one client and 0.81 with eight](framed-sessions.md#measurements). Three runs
of another build gave [0.60 to 0.75](writer.md#cost) with eight.

## Page server

`cargo bench --bench page_server`, the worst of three runs of version 0.2.0 on a 32-vCPU machine. Reads have one request in
flight and a local S3 service. A start that replays 2.9 million records takes 1.8 s, at 0.9 million records per CPU second.

| `get_page` | p50 | p99 |
|---|---|---|
| Cached | 352 µs | 3 ms |
| 40,000 updates since the checkpoint | 297 µs | 634 µs |
| Empty cache | 2 ms | 3 ms |

## Client

`cargo bench -p walbroker --bench log_client`, with and without `-- --tls`, the worst of three runs of version 0.2.0 on a
32-vCPU machine.

| Operation | Client CPU, µs | With TLS |
|---|---|---|
| Commit 100 bytes, batched over 10,000 timelines | 4.2 | 4.1 |
| Commit 100 bytes, one at a time | 290 | 306 |
| Write 1 MiB to three replicas | 3,143 | 5,057 |
| Read 1 MiB | 1,189 | 2,534 |

## Catalog service

`cargo bench --bench catalog`: 24 log nodes, 6 page servers and a store with 25 ms latency on one machine. These figures
are from the `dev` profile, on 32 cores with a load average of 46 from other work. Times count from when a creation was due.

| Creations/s | Commits/s | Created, p50 / p99, ms | First record read from its page, p50 / p99, ms |
|---|---|---|---|
| 20 | 20 | 33-36 / 40-44 | 40-53 / 71-76 |
| 500 | 35 | 48 / 63-65 | 59-60 / 90-91 |

At 500 a second, a creation first waits for the store write in progress.

| Measure | Result |
|---|---|
| All 30 nodes, without timelines, are ready after a reboot, with 200 ms store latency | 3.6-3.9 s |
| Catalog requests of the idle fleet | 8 a second |
| A client with `--nodes` connects and finds a timeline, at 4,000 and 104,000 timelines, p99 | 2 ms, 3 ms |
| A log node's memory at those sizes, 3 s after the creation and with 12,500 more replicas | 28 MiB, 110 MiB |

## Catalog size

`cargo test --workspace --test remote_store measure_catalog -- --ignored --nocapture`, with 200,000 live timelines and random ids.
A process holds in memory what the snapshot holds.

| Deletions | Snapshot, MB | Tombstones in the catalog |
|---|---|---|
| 0 | 6.00 | 0 |
| 3,600,000 | 6.06 | 0 |
| 3,650,000 | 6.86 | 50,000 |

## Command line

The worst of `hyperfine -N -r 5` against `walbroker cluster up --log-nodes 90 --page-servers 50 --racks 6`, with idle
timelines, for version 0.2.0 on a 32-vCPU machine.

| Command | 1 timeline, ms | 200,000 timelines, ms |
|---|---|---|
| `status` | 48 | 239 |
| `timeline top` | 47 | 528 |
| `timeline list` | 39 | 866 |
| `timeline status`, `read`; `page write`, `get` | 47 | 115 |
