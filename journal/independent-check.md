# Independent checks on separate machines

Six times, a model that wrote none of the system listed its promises, recorded client traffic during faults on virtual
machines, and checked the records. No check found a lost or wrong byte, an early trim or a second lease holder.

## Promises

This section describes the second and third checks. The [fourth](#fourth-check), [fifth](#fifth-check) and [sixth](#sixth-check) have their own probes and plans.

`walbroker check` is one judge. The other is a *probe*: a Python script outside the repository that shares no code with
it. The probe runs the command line with a writer's certificate on 16 timelines, four of them with three competing
writers, and fetches segments with its own S3 client.

| Promise | `walbroker check` | Probe | Plans |
|---|---|---|---|
| P1: an acknowledged record stays readable | Every replica, every byte | Each acknowledged range; other bytes must belong to one failed append | All |
| P1, P4: no trim before upload and checkpoint | Trim times against the store's log | Trim points against a later listing; reads of trimmed ranges | All |
| P2: one content per segment, stored within 30 s | Every PUT | Content when first seen and at the end; lag | All |
| P3: ordered streams of the current term, resumed within 10 s, with or without a broker | Every applied range | Pages against a replay; `read --follow` | All |
| P4, S1: a restarted broker causes no wrong action | Leases and trims | | A, B |
| One writer per term; a read or page includes every earlier commit | Terms | Terms; real-time order | All |
| A working quorum commits within 10 s | Every record | | All |
| An old or empty disk catches up before it serves; a fleet-wide power loss needs no operator | Convergence | Final positions | A, B, C, E |
| Wall clocks may jump | As above | As above | A |
| Appends, streams and verified restarts survive a store outage | Delays | Appends | B, C, E |
| A node stays within `disk_budget`, and spares quiet timelines | Refusals by class | Disk use, sampled every 100 ms | C, E |
| Offloaded tails survive a reboot, a restore and a move | Every byte | Every byte | C, E |
| A full disk loses nothing, names the cause and recovers unaided | Convergence | Error messages | A, D |
| Add, rebalance, drain and remove lose nothing, and resume after a kill | Every byte | Final catalog: three racks, no open move | B, C, E |
| A new page server takes its share; a lost one's shards move within 10 s, and it is fenced | Claims, manifests, delays | Pages; timeline counts | All |
| A rolling restart fails no append and stalls no stream for 500 ms | Delays | Appends; exit codes | B, C, D |
| Deletion frees replicas and segments, and the id never returns | Final state | Listing; append and create must fail | All |
| A certificate permits only its role and tenant | | Appends, reads, pages, watches and deletions under wrong identities | All |

These promises were not checked here:

- S2, S3, memory limits and all figures of `docs/performance.md`, which need the reference fleet.
- PostgreSQL, a real S3 service, a store that ignores conditions, alarms, corruption and a second broker.
- The broker's quotas, certificate renewal, and data or nodes of an earlier release.
- The bounds on checkpoint and tail storage.

## Review of the changes since 0.2.0

A model that wrote none of them read the changes to existing tests, checker rules and scenarios from `d3bd052` to `9d88e0a`,
and those to the checker and the deployment test up to `db69a20`. A *mutation* undoes a fix, to see whether a test fails.

| Change | Verdict |
|---|---|
| Failed reads need two lost replicas or their page server; a fence needs a rival | Stricter. Any fault of one replica, or any earlier fault of the writer, excused them before |
| Overflows | Stricter, except that a class with `allow_refusal` may overflow until 10 s after a fault that held up its trimming |
| Commits must resume 5 s after a reboot beside an absent node | It only shortens an excuse. It counts from when the node serves, not from its start as the promise does |
| Full-size faults begin up to 30 s later | As strict: the same faults and durations, and a slower store |
| The simulation retries a connection to a host without power after 3 s | Matches the transport's connect timeout |
| A stream may exceed its source's disk | As strict for P3: two disks must hold each streamed byte |
| `deployment`: another `advertise`, and labelled metrics | Needed. The examples' own addresses are no longer used |
| `deployment`: any gauge may lack a series | **Weaker.** Restored for all but `walbroker_problem` |
| A group shares the store in the PostgreSQL and security tests | As strict. It follows from private files |
| The PostgreSQL outage test waits for ingest to disconnect | As strict: the commit must still be waiting then |
| A damaged batch may report a version error anywhere in its body | Looser about the error's kind, and needed, because a damaged length moves the extension |
| `holder_that_advances_but_falls_behind_loses_its_lease` has less memory | **Weaker** alone. It now also runs the original load. Its mutation fails it |
| The set-ups of `lost_disk_does_not_readmit_a_fenced_writer` and `fleet_converges_after_each_node_was_sent_a_tail_of_half_its_disk` | As strict. Verification by one answer fails the first, and unlimited uncommitted bytes the second |
| `allow_overflow` in `slow-store-large-segments` | **Too weak:** the busy timeline could stop. It now needs 10 MiB/s, and had 30 |
| The simulated store has at least 1/64 of `transfer_bytes` a second | It is the 0.5 MB/s that P2 states. Bandwidth now limits only seeds with small `transfer_bytes` |
| Checks are skipped on a faulty client's timeline | **Too wide.** A faulty consumer now excuses only stream epochs, and a faulty writer no acknowledgement |
| New draws shift the regression seeds | **They no longer reach their faults.** Of six mutations, no regression seed failed for any, and four failed no test. Seeds 30407 and 52455 now have directed tests; 5054 and 310563 have none |

Another model, which also wrote none of them, read the later changes up to `4e52aef`, and the tests that were replaced or deleted since `9d88e0a`.
Only the first row was tried with a mutation.

| Change | Verdict |
|---|---|
| Stream epochs must rise for each source, not for each timeline | **Weaker** than two copies need: a revoked lease could deliver beside two others. The simulation now forbids three overlapping leases. A consumer that accepts revoked data fails one fixed seed, and only by this rule. `walbroker check` still lacks it |
| The rack-loss test of the consumer lost its delivery assertion | **Weaker.** Restored |
| Its skew is 1.5 over six racks, not 2 over four | Weaker, and accepted. After a rack's loss, most timelines had only two replicas left, so their sources were forced |
| The slow-rack test lost its exact move count | **Weaker.** Restored, apart from moves for balance |
| Delays on every node: one stream and 200 ms, not 2,400 streams and 700 ms | **Weaker.** The first form is back as a second test |
| Reports ahead of a stream: a tenth of the bytes | **Weaker.** Restored |
| `slow-source` expects 60 source changes, although the streams have doubled | **Weaker.** It now expects 120, and had 388 |
| Balance after a bulk creation has 5 s, not 1 s. An idle stream may keep a silent source for 2.2 s, not 1 s. Two silent sources may stall for 360 ms, where one had 300 ms | Weaker, and they follow the design: repair and balance are lazy and rate-limited. One silent source must now delay nothing |
| Tests of adaptive detection and polls are deleted | Their code is gone. `source_that_misses_one_commit_is_replaced` covers a lagging source without a broker |
| The seeds need not reach `source.Lagging` | **Weaker.** It now takes two lagging sources, and only a unit test covers it. Three new paths are required instead |
| `source_changes` comes from the page servers' events, and omits moves for balance | Weaker: no scenario bounds `source_rebalances`. A unit test requires that those moves end |
| A delivery on a previous owner counts for 6 s, not 2 s, and a follower may restart after it was the owner | They match what `PageReader` asks, and a restart must still begin at a valid position |
| The terminated owner's test waits for the source change before it appends | As strict: the reads must now succeed after that change |
| `superseded_page_server_causes_no_trim` isolates the successor earlier | As strict, and needed, because the successor now follows the shard |
| An isolated server's shards go to its followers first | **Weaker** in its move count, which is exact again: 42, where 32 sufficed before |
| Two tests of unannounced commits have other set-ups | As strict. The old set-ups no longer reach an election or an unannounced commit, and a new test bounds one of them at 250 ms |
| The model's `ReportState` step knows every lost disk | Narrower than a replica's knowledge, and accepted. A peer's state followed by a loss and an acknowledgement from an unaware replica is still explored |
| `event_loop_outlives_a_stalled_write` restarts the node between its two cases | Stricter: both stalls now hit an inline write |
| The checker starts a new stream at a page server's restart | Needed: a new process reuses epochs. Its first range is still checked against a checkpoint or the previous range |
| The broker benchmark's verifier has a fourth publisher, and checks each report's role | Stricter |
| `deployment` requires over 10 queries that each name a metric, not over 10 names | As strict: an empty match still fails, and so does one query without a name |
| A batch crashes at each of its calls, not at six | Stricter |
| The small `bulk-neighbour` has a steady class | It adds load, and keeps the bounds. The check for ineffective faults no longer depends on the bulk class |
| PostgreSQL tests read the trim point, not `page_durable_lsn` | As strict, and they now exceed `timeline_retention` |
| Alert tests feed findings, not gauges | **Weaker:** nothing pinned the thresholds of 30 s, 60 s and 60%. Unit tests now use the old values on both sides. Disk pressure is a warning, and was critical |
| Browser checks of `stale` and `incomplete` | As strict for a silent node, and compared with `status`. An absent external consumer is no longer marked, as the manual says |
| The tests of both pacers, `SilenceTimer` and `ChunkQueue::read_prefix` are deleted | Their code is gone, and the new pacer, `FailureDetector` and the record cache have tests. None checks that a session pool survives its own pause, or that a deferred flush wakes its caller |

### Confirmation of elections

For a correct writer it only delays an announcement and adds promises, so the replication models cover it. A further model
checks in every state that a confirmed log holds all earlier commits, whatever a writer claims, also across a wipe and a move.
It does not include exclusions. The cost is that a writer cannot open a timeline whose two live replicas do not reach each
other, which 0.2.0 could if their logs were equal.

### Findings

| Finding | State |
|---|---|
| A staging clone whose witnesses took over 200 ms registered in its copy, and displaced the original node | A node at a new address waits 5 s for a verdict |
| Placement ignored exclusions, so a dead node whose replicas had been replaced attracted new timelines | Fixed |
| [Holders that trickle](upload-leases.md#holders-that-trickle) broke P2 | Fixed, except under continual replica moves |
| An elected client could replace acknowledged bytes on a lagging replica | Fixed: the adopted log comes only from peers |
| A false commit raised an alarm, or kept a rebooted replica unverified | Fixed for one rebooted replica |
| "A read contradicts the committed byte" with delayed votes | The fault of `b399d0a`. It needs appends in a term that fenced nobody, which no correct client sends |

Three runs on one machine began with nodes and writers of 0.2.0 and upgraded each node that a fault stopped: `rolling-restart`,
`mixed`, and one with TLS, rival writers, a power loss and a pause in a mixed fleet. They acknowledged 12,059, 28,437 and 23,956
records without a violation, and the rolling restart failed no append.

## Sixth check

A model that wrote none of the system checked the changes since `667e86f` on 11 virtual machines, joined by user-space tunnels: four racks of
two log nodes, three page servers, a broker, the store, the load generator and a new probe. Nodes had mutual TLS, rate limits on two tenants,
`checkpoint_interval` 5s and `memory_limit` 32MiB. The store took 25 ms at the median and 200 ms at p99. `walbroker load` offered about 10,700
appends/s of up to 1,100 KiB to 1,526 skewed timelines for 200 s, and six times that for 15 s. The probe wrote 24 timelines through the client
library, in bursts of up to 60 appends, which the writer can merge. Four had three competing writers, and three had bulk appends. A Python
script outside the repository judged its record.

| Promise | Judge |
|---|---|
| P1; one writer per term | Both. The probe's final log consists of prefixes of the writers' inputs in term order, and has every acknowledged range |
| Reads are exact; a commit LSN or an election includes every earlier commit | The probe, in real-time order. It also reads single replicas |
| Pages are exact, at or above `min_lsn` | Both, each with its own replay |
| P2, P3, P4, no early trim, one lease holder, commits within 10 s | `walbroker check` |
| Power losses, an empty disk and moves lose nothing and need no operator | Convergence, `status` and `store verify` |

The plan, in order: power loss of all log nodes and then of two racks, on disks capped at 300 (A) or 150 (B) operations/s. Power loss of all log
nodes during replica moves. Crash loops of a rack, a page server and the broker, beside a one-way cut of another rack. A 16 s store outage, in
which all page servers lose power. A power loss and wipe of a rack. A rolling restart that overlaps the surge. Power loss of all log nodes.

| Run | Commit | Acknowledged records | Refused, failed | `walbroker check` | Probe: appends, log reads, pages | Probe's result | Worst commit | Worst upload lag |
|---|---|---|---|---|---|---|---|---|
| A | `9ec7496` | 2,942,299 | 409, 88 | No violation | 461,941, 47,088, 28,221 | No violation | 4.7 s | 18.9 s |
| B | `8c4c245` | 2,941,943 | 0, 406 | No violation | 363,705, 31,830, 18,626 | No violation | 8.4 s | 18.6 s |

The two busiest classes had `allow_overflow`, and the bulk class `allow_refusal`. No log node or page server logged an error or exited with one.
The probe's reads failed only if they overlapped the store outage: 26 in A and 32 in B. In each run it detected all seven mutations of its
record: a flipped bit in the log, a read and a page, a truncated log, a stale commit LSN, a stale page and a repeated term.

**B did not follow the plan.** A mistake in the start command killed the nodes, so the load began 26 s late, after the first power loss, and had
no page server for its first 31 s. That outage was declared, and explains a worst delivery delay of 34 s (16 s in A). The surge met no fault. The
probe, still built at `9ec7496`, joined just before the crash loops. On capped disks, B thus had one power loss under load, of two racks, and only
`walbroker check` judged it.

Not checked: wrong store answers, copied or restored buckets, old or full disks, pauses, clock steps, deletion, access control, PostgreSQL, 0.3.0,
fairness and fleet scale. Nothing confirmed that a frame spanned two files at a power loss, or that a timeline was paused. These machines' power
loss keeps `O_DIRECT` writes, and no faulty binary was run.

## Fifth check

A model that wrote none of the system checked the changes since 0.3.0 with a new probe outside the repository. `walbroker check`
was not used. Four racks had two log nodes and a page server each, with mutual TLS, `checkpoint_interval` 3s, caches of 4 and
128 MiB, disk budgets of 48 to 512 MiB, and `replacement_timeout` 20s or 40s. The store took 25 ms at the median and 200 ms at p99,
behind the probe's recording proxy. The probe wrote 24 skewed timelines, four of them with three competing writers. A second
tenant added load with bursts, on separate machines 6,600 and up to 496,000 appends/s.

| Promise | Rule of the probe |
|---|---|
| P1; one writer per term | The final log consists of prefixes of the writers' inputs, has every acknowledged range, and has ascending terms |
| Reads are exact and include earlier commits; an old disk catches up first | Reads through the client and from each replica equal the final log, in real-time order for the client |
| P3; owners and followers return exact pages | Every page equals the probe's replay at its LSN. All pages are read again after all page servers restart |
| P2 | Every segment PUT has the log's bytes, and no complete segment is missing or deleted |
| P1, P4: no early trim | Each trim and reported position follows the proxy's PUTs of the segments and the manifest |
| The catalog keeps its commits; recovery needs no operator | Created timelines exist, and deleted ones never return. Three verified replicas converge without an alarm |

In every run below, the probe detected each of ten planted wrong records, one for each of its main rules.

- **Local, 180 to 300 s each, on six cores of a busy machine.** Up to three random faults at once: kills, pauses, reboots, crash
  loops, wiped, old and corrupt disks, rolling and overlapping restarts, interrupted drains, broker restarts, store outages,
  lost and late store replies, empty listings and spurious 404s.
- **X, 275 s, and Y, 250 s, on 14 virtual machines.** Power loss of a node, of racks, and seven times of all log nodes and page servers:
  during recovery, overload, capped disks, replica moves and automatic replacement. Old and empty disks beside an absent rack. Full,
  one-way and partial cuts, and a split into halves without the broker. Wrong store answers, a paused rack and rolling restarts.

| Runs | Commit | Successful writer sessions | Acknowledged MB | Log reads | Page reads | Trims | Violations | Worst upload lag |
|---|---|---|---|---|---|---|---|---|
| 3 local | `64fd5da` | 7,925 | 845 | 42,045 | 73,125 | 11,946 | 0 (finding 1) | 17.6 s |
| 2 local | `f4f0223` | 6,289 | 813 | 36,610 | 70,586 | 11,312 | 0 | 52.7 s (finding 4) |
| X | `f4f0223` | 3,001 | 492 | 21,386 | 51,821 | 5,119 | 0 | 12.3 s |
| Y | `6a0ca6f` | 2,748 | 333 | 17,556 | 47,905 | 5,401 | 0 | 15.9 s |
| 1 local | `277153a` | 2,866 | 383 | 18,795 | 42,926 | 5,256 | 0 | 15.1 s |

A first local run was discarded. The proxy dropped records and the probe misread the event logs. Store requests also timed out, and
uploads lagged by 72 s, probably because the one proxy process lacked CPU. Later local runs had four, and three had less load.

### Findings and limits

1. **A page server logged `checkpoint_committed` 165 ms after the trim that it permitted.** The manifest was already stored, so P1
   held. The probe first reported three early trims, and now times a checkpoint by its manifest's PUT. `5706baf` changes the
   order, which the probe did not check again.
2. **Overload on slow disks delays a lighter tenant too.** In Y, with disks capped at 150 operations/s and 10 MiB/s, the probe's light
   writers waited up to 8.3 s, of which a power loss explains about 4. Four writers timed out with three reachable replicas. In a 25 s repeat
   without a power loss, the heavy tenant's acknowledged records took 9.0 s to be delivered at p99, and up to 10.1 s. The probe's record
   of that repeat was lost unchecked, and the cause was [found later](admission-credit.md#slow-disks).
3. A node that starts while the store answers with spurious 404s exits, and its error blames another or a restored store. That includes a
   verified restart. It recovers when it is started again after the fault.
4. Two segments waited 52 s in an episode of a 50 s death, a reboot right beside it, and empty listings. The guarantees state that such
   a replica waits for the dead node. In X's split, two page reads timed out below `min_lsn`.
5. Not checked: leases, stream terms, the storms, memory limits, fleet scale, clock steps, full file systems, copied or restored buckets, access
   control, PostgreSQL and nodes of 0.3.0. Delays were recorded, not asserted. Checkpoint positions come from the page servers'
   own events. These machines' power loss keeps `O_DIRECT` writes, and no faulty binary was run. Commits after `6a0ca6f` met no real power loss.

## Fourth check

A model that wrote none of the system checked the changes since 0.2.0 on 15 virtual machines: three racks of three log nodes
and a page server (2 cores each), a broker (2), the recording store (4), and the load generator with the probe (8). Nodes had
mutual TLS, `checkpoint_interval` 5s and default timeouts, and the store took 25 ms at the median and 200 ms at p99.
**Traffic went through user-space tunnels**, and processor speeds may differ by a factor of two. A *reboot* is a power loss
and a start with an empty runtime directory.

The probe was written anew, and uses only `--nodes`. It appends to ten timelines, two of them with three competing writers,
writes pages on four, and creates more than one timeline a second, of which it deletes a fifth. It detected each of five
mutations of its record: a truncated log, foreign bytes, a stale read, a missing segment and a stale page.

### Promises and plans

| Promise | Judge | Plans |
|---|---|---|
| P1 to P4, one writer per term, and commits within 10 s | Both, as in [the table above](#promises); the probe checks no trim time or upload lag | X, Y |
| Beside a node that has been down for 10 s, commits resume within 5 s of a peer's start, also on an empty or old disk | Checker for reboots; the probe's gaps | X |
| An excluded node's return loses nothing, also as another dies or without the store | Both | X, Y |
| A created timeline exists and a deleted one is unreadable, whatever fails meanwhile | Probe | X, Y |
| The loss of one source or one page server does not delay delivery | Checker's report | S |
| A node on a copy of the store exits; of two processes with one id, one serves | Exit codes, and both | X, Y |

- **X, 305 s, 4,600 appends/s on 2,754 skewed timelines.** A rack dies silently. Its peers reboot alone, together, on empty
  disks and on 22 s old ones. It boots 1 s before another loses power. A cut rack returns as another is cut, and the third
  reboots. A 14 s store outage with a verified restart. One-way cuts of whole racks in both directions. Duplicate ids, and nodes on a copy
  of the store. A whole rack loses power while the broker is down. All log nodes lose power twice at 150 disk operations/s.
- **Y, 195 s, the same load.** A rack is cut from its peers and the store, but not from the writers, while a second has 30 disk
  operations/s. The third loses its disks 12 s into that, and in a repeat returns on old disks 5 s into it. Two racks are cut
  alternately every 5 s, while the third has packet loss and then old disks. An excluded rack returns in a store outage as another is
  killed and a page server loses power. A whole rack pauses for 11 s. An empty clone takes the id of a node that writers still reach.
- **S, 38 s, 9,500 appends/s on 5,404 timelines.** A rack's log nodes and page server are cut off for 10 s.

### Runs

No run was discarded, and each record was checked once, with faults that were declared before the check.

| Plan | Commit | Acknowledged records | Segments | `walbroker check` | Probe: writes, reads, pages, segments | Probe's result | Worst upload lag |
|---|---|---|---|---|---|---|---|
| X | `6df3686` | 1,405,283 | 8,168 | No violation | 8,006, 889, 1,543, 1,538 | No violation | 14.9 s |
| Y | `6df3686` | 899,458 | 5,212 | No violation | 4,958, 571, 979, 955 | No violation | 13.4 s |
| X | `f67e4d2` | 1,405,643 | 8,162 | No violation | 8,149, 915, 1,548, 1,613 | No violation | 15.7 s |
| Y | `2de4c93` | 899,136 | 5,249 | No violation | 4,861, 554, 957, 972 | No violation | 15.1 s |

Plan S ran twice on `c903cee`, without a violation. Times are in ms, and the clocks' error bound was 4.6.

| Failover stall p99, maximum | Calm stall p99 | Delivery p99, calm and in the fault | Read stall p99, calm and in the fault | Commit p99, calm and in the fault |
|---|---|---|---|---|
| 16.1, 46.1 | 13.6 | 11.4, 12.4 | 23.3, 23.8 | 18.0, 20.4 |
| 20.0, 39.2 | 14.1 | 11.8, 13.8 | 16.8, 21.0 | 18.4, 24.6 |

In the first run of X, the probe's commits resumed within 2 s of each start beside the absent rack. In both, duplicate ids exited
with code 3 and nodes on the copy with code 1, within 2 s. The log node that Y's clone displaced exited with code 3.

### Waits and limits

1. Two timelines that were created while both peers of the dead rack rebooted accepted no append after those peers were back.
   The guarantees state that such a timeline waits for the absent node.
2. When a rack booted 1 s before another lost power, commits stopped for the 12 s until that one returned. In Y, old disks 5 s
   after a cut stopped some timelines until the cut ended. The guarantees state both, so these periods were declared as faults.
3. In Y, with 30 disk operations/s in the only other rack that counted, commits resumed up to 8 s after the start on empty disks.
   While that cap lasted, some of the probe's commands also exceeded their 4 s timeout. The slow disk is the likely cause.
4. Delivery took up to 5.2 s when two or three racks lost power together, including the outage.
5. The log is written with `O_DIRECT`, and these machines' power loss keeps such writes. The capped disks can therefore expose an
   acknowledgement that precedes the submission of its write, but not one that only precedes its completion. No faulty binary was
   run to confirm the former.
6. Not checked here: replica moves, automatic replacement, rolling restarts, disk budgets, clock steps, access control, PostgreSQL
   and nodes of 0.2.0. With three racks, every timeline has a replica in each.

## Third check

It repeats the [second check](#second-check) on `49c760b` (version 0.2.0), with the same machines, tunnels, loads and
faults. Two separate fleets ran at the same time. Plan M is the four fleet-wide power losses on disks capped at 150
operations/s.

### Runs

| Plan | Acknowledged records | Segments | `walbroker check` | Probe: writes, reads, pages, segments | Probe's result | Worst upload lag |
|---|---|---|---|---|---|---|
| M | 243,371 | 1,404 | No violation | 553, 167, 215, 205 | No violation | 4.9 s |
| B | 1,870,019 | 24,311 | No violation | 10,394, 1,284, 1,332, 5,728 | No violation | 8.8 s |
| E | 690,863 | 7,969 | No violation (a) | 8,172, 1,112, 1,161, 4,573 | No violation | 36.3 s, in a 35 s store outage |
| C | 940,084 | 8,339 | **501 `not_converged`** (b) | 10,513, 1,351, 1,400, 6,093 | **5 not converged** (b) | 16.9 s, in a 15 s store outage |
| A | 1,925,767 | 25,073 | No violation | 9,954, 1,051, 1,096, 5,632 | No violation | 10.3 s |
| C, repeated | 940,572 | 8,354 | No violation | 10,108, 1,326, 1,377, 5,698 | No violation | 16.3 s, in the store outage |
| D | 1,042,035 | 12,820 | No violation (c) | 5,501, 841, 892, 3,045 | No violation | 10.5 s |

- (a) The busy classes had 18,481 refusals, which they allow. Because of (b), two of the three log nodes that were killed
  during the store outage failed to start, and stayed down until its end. In a separate test without load, three killed
  log nodes were ready and verified within 1 s while the store was paused.
- (b) The fault script was wrong. It took an empty `/proc/PID/environ` for an exit, but a process loses its memory before
  its files. One successor in the rolling restart found the data directory locked and exited, and nothing restarted
  it. After SIGKILL, the old process still held its port at that point in 15 of 15 trials. Once it was reaped, it did in
  none of 30, half of them with SIGTERM. The script now waits for that, and C was repeated with the same faults.
- (c) 58 records failed, of a kind that the checker allows during a fault: a writer's buffer overflows.

| Measurement | Result |
|---|---|
| Worst delivery delay in the three rolling restarts of D | 266 ms, against 52 ms in the second check |
| Delivery delay when a page server is paused (D) | At most 5.3 s |
| Peak disk use, C and E | 61.4 of 64 MiB with 5.9 GB offloaded; 45.6 of 48 MiB with 3.2 GB |
| Put amplification | 1.000 to 1.016, and 1.20 in M |
| Commands that must be refused | 3,260, and none succeeded or printed data |

### Findings

1. With all file systems full, `walbroker status` showed the reduced budgets in its `DISK` column, as the manual now
   says, but also "12 of 12 nodes ok". Seven writes, three reads and two `read --follow` commands failed with "no
   quorum" and three reachable nodes, which names no cause.
2. Findings 2 and 3 of the second check recur. `worst_stall_ms` was 20.3 s in A and 14.0 s in B, the lengths of the page
   server's pauses. B also had a delivery delay of 627 ms within 10 s of the broker's restart, above the rolling restart's
   500 ms. Both plans create and delete timelines, and D, which does not, shows neither. The causes remain unconfirmed.

### Review of changes

Every change to code and tests from `ec675cd` to `125ff26` was read, as were `05fff1e` and `ba2c7e4`. No scenario or
checker changed in that range, and no assertion was removed. Each fix was then reverted in a copy.

| Commit | Change | Safety | Without the fix |
|---|---|---|---|
| `1b2978e` | A mismatch alarm lasts until its segment is uploaded | It changes only when the alarm clears | Its test fails. An older test fails if the alarm never clears |
| `a819228` | A candidate yields to a crossing lease probe | It drops only a probe, once per epoch. Grants and promises are unchanged | 10 of 64 schedules split the vote, and seed 793455 breaks P2's 30 s |
| `05fff1e` | A restarted node lists tail objects for 15.5 minutes, not 5 | The rule for deleting an object is unchanged | Its simulation test fails |
| `58c867b` | glibc's allocator, with `malloc_trim` every 10 s | The call frees no live memory | Not tried |

`6c636d8` **loosened** `late_heartbeat_of_a_drained_process_releases_no_lease_of_its_successor`: the wait for the
successor's upload went from 1 to 2 s, and two delays changed. That hid no regression. The first form already failed in
`34deb50`, which added it, and its wait expires in 117 of 176 schedules both there and in `6c636d8`. The final assertion
is unchanged. With `ba2c7e4` the test is accepted: if peers ignore the incarnation, 56 of its 176 schedules fail, 55 of
them with a second upload. The first form's one schedule passes with that fault.

## Second check

### Set-up

There were 19 machines: three racks of three log nodes (4 cores) and a page server (2), a spare rack of two log nodes
and a page server, a broker (2), the recording store, the load generator and the probe (8 each). Nodes had mutual TLS,
`checkpoint_interval` 5s and default timeouts. **Traffic went through user-space tunnels** with a round trip of at
least 2 ms, and processor speeds may differ by a factor of two. Plans A, B and D offer about 5,700 appends/s to 3,222
Zipf-skewed timelines. C and E offer about 2,900, of which 800 are 6 KiB records for 1 MiB segments.

- **A, 340 s.** Power loss of a node, a rack and the fleet, again during the recovery, and once with the markers kept.
  A paused page server and a paused rack. One-way cuts in each direction, and a partial cut. 20 broker kills around a
  rack cut. Clock steps of 600 and 1,200 s, one during a pause. Full disks in one rack. A machine destroyed and replaced.
- **B, 330 s.** The spare rack is added and filled by `rebalance`. A log node and a page server are drained, a dead node
  is removed, and then the spare rack. Each of these commands is killed twice. Meanwhile joining nodes, leaving nodes and the fleet
  lose power, a disk is wiped, and there are pauses, one-way cuts, broker kills and a store outage. Then a rolling restart.
- **C, 320 s, `disk_budget` 64 MiB.** Incomplete segments of several times the budget. Power loss of a node, two racks in
  turn, and the fleet three times. A rack restored from an 81 s old copy, a wipe, a rebalance, a 15 s store outage and a
  rolling restart.
- **D, 190 s.** Three rolling restarts, each rack as soon as the gauges allow. A paused page server. Another program
  fills all nine file systems for 30 s, and a rack loses power meanwhile.
- **E, 270 s, `disk_budget` 48 MiB.** A rebalance with two fleet-wide power losses. A 35 s store outage with a killed
  rack, and a power loss 2 s after it. A rack restored from before the moves. The spare rack is removed during a wipe
  and a power loss.

### Runs

| Plan | Commit | Acknowledged records | Segments | `walbroker check` | Probe: writes, reads, pages, segments | Probe's result |
|---|---|---|---|---|---|---|
| C | `7288741` | 940,116 | 8,350 | No violation | 9,752, 1,210, 1,261, 5,437 | No violation |
| B | `1e68f5c` | 1,870,501 | 24,246 | No violation | 10,306, 1,292, 1,340, 5,615 | No violation |
| A | `1e68f5c` | 1,926,087 | 25,107 | No violation | 10,193, 1,105, 1,150, 5,749 | No violation |
| D | `ec675cd` | 1,041,128 | 12,852 | 186 `append_failed` (a) | 4,749, 666, 716, 2,654 | No violation |
| E | `ec675cd` | 688,538 | 7,923 | No violation (b) | 6,877, 853, 903, 3,644 | No violation |

- (a) They are refusals while all disks were full. With `allow_refusal` there is no violation. The first check of this
  record also reported 3,154 `late_commit` and 52 overflows, because the faults were declared at their planned times.
  The rolling restarts had delayed all later faults by 27.7 s, and the table uses the measured times.
- (b) The two busy classes have `allow_refusal`, and 23,421 of their records were refused. The 200 quiet timelines had
  no refusal and no late commit. A page server's machine disappeared 11 s after the load ended, for an unknown reason.
  Its shards moved 6 s later, and its peers had used at most 131 MiB.

| Measurement | Result |
|---|---|
| Worst delivery delay in the three rolling restarts of D | 52 ms |
| Delivery delay when a page server is paused (D) | At most 5.1 s |
| Commits after the full file systems were freed (D) | Resumed within about 1 s |
| Peak disk use, C and E | 60.4 of 64 MiB with 6.0 GB offloaded; 45.7 of 48 MiB with 3.3 GB |
| Upload lag | At most 10.6 s in A, B and D. In C and E, 15.9 and 36.2 s, across store outages of 15 and 35 s |
| Put amplification | 1.000 to 1.014 |
| Commands that must be refused | 2,480, and none succeeded or printed data |

No process exited by itself, except removed nodes that were started again.

### Can the checks fail?

On the record of C, the probe detected each of 13 mutations, one for each of its main rules. `walbroker check` detected
trims beyond the checkpoint, second contents of segments, a halved applied log and undeclared faults.

A binary that acknowledges before its sync then faced four fleet-wide power losses in 50 s, at 4,900 appends/s.

| Binary | Disks | `walbroker check` | Probe |
|---|---|---|---|
| Faulty | As in plans A to E | **No violation** | **No violation** |
| Faulty | Capped at 150 operations/s | 209 `record_lost` | 2 lost records |
| `ec675cd` | Capped at 150 operations/s | No violation in 243,383 records | No violation in 709 writes |

An uncapped sync takes under a millisecond, which is less than an acknowledgement needs to reach the writer. Plans A to
E therefore test recovery from power loss, but not the order of sync and acknowledgement. Only the last row and the
`power-loss` scenario do. That row's put amplification was 1.18.

### Review of changed tests

Every change to existing tests, scenarios and the checker from `abb6f35` to `ec675cd` was read, and `ce476db`.

| Commit | Change | Verdict |
|---|---|---|
| `ce476db` | `power-loss` gains a load class | As strict. Acknowledging before the sync fails it in 3 of 3 runs, with 62 `record_lost` each, against 56 to 58 in its first form |
| `6a63700` | Tests share one timeout | **Weaker:** 60 s became 90 s in two suites. `ff2f684` restored it |
| `49af4b4` | Adds `late_commit` | Stricter. It fired on real records when faults were not declared |
| `b08ef8f` | The soak allows 210 MB of checkpoints, not 315 | Stricter |
| `32ef8c5` | The runner does not fork, and its store has 16 threads | No check or fault changes |
| `a5f284f` | A restored replica is expected to discard its log in more cases | Follows from deletion intents. The count is still exact, over more schedules |

### Findings

1. **A full file system is not named.** In D, 47 of 48 calls of `timeline status` showed everything as up to date. Of 31
   failed writes, 5 said only that three nodes were reachable, 4 that the last segment was not offloaded, and nearly all
   others that appends were delayed. Only the nodes' logs said that there was no space.
2. `worst_stall_ms` equalled the whole pause of a page server in A and B (20 and 14 s), although the logs of B show the
   takeover after 5.1 s. The likely cause is a timeline that is deleted before the takeover, whose records the old
   owner applies when it wakes. D has no deletions in its load, and no such delay.
3. Runs that create timelines under load show single delivery delays of 200 to 500 ms with no fault. D shows none. The
   likely cause is the page server's catalog poll before a new timeline's first record.
4. `walbroker load` exits if a catalog change of its own times out, and `check` cannot be told of faults on nodes that
   were added during the load. The store outages therefore spared the clients, and the script added those nodes to the
   run's manifest.

## First check

### Scope

This check covered P1 to P4, old and empty disks, store outages, full disks and deletion, with an earlier probe on 21
timelines. It did not cover replica moves, access control or `disk_budget`.

### Set-up

Nine log nodes in three racks (4 cores each), three page servers (2), a broker (4), the recording store (4), a load
generator (8) and the probe (8), with mutual TLS and `checkpoint_interval` 5s. **Traffic went through user-space
tunnels**, which use the machines' cores and have a round trip of at least 3 ms. Processor speeds may differ by a factor
of two. Each run offered about 7,300 appends/s for 400 s to 3,242 timelines, Zipf-skewed, with segments from 1 KiB to
16 MiB, writer restarts and deletions. A power loss drops the virtual disk's unsynced writes.

- **Plan A.** Power loss of a node, a rack, all log nodes and all page servers. Paused racks and a paused page server.
  A rack cut off for 40 s, and a one-way cut in each direction. 16 broker kills around a rack cut. Clock steps of 600 s
  both ways during a pause. Full disks in one rack. A machine destroyed and replaced.
- **Plan B.** Power loss of all log nodes while a rack lags, again a second into the recovery, and once with the markers
  kept. Three partial partitions, one with the broker paused. A rack restored from an old copy while another is cut off.
  12 kills of a rack. All disks full, with a rack restarted unverified. A 38 s store outage with a kill and a pause.
  Rolling SIGTERM. A rack wiped while another loses 10% of its packets.

### Runs

| Run | Commit | Plan | Acknowledged records | Segments | `walbroker check` | Probe: appends, reads, pages, segments | Probe's result |
|---|---|---|---|---|---|---|---|
| 1 | about `ae6a4ca` | A | 2,932,128 | 18,081 | No violation | 4,690, 1,620, 665, 776 | 60 late uploads (a) |
| 2 | about `ae6a4ca` | B | 2,857,862 | 17,642 | 71,228 `append_failed` (b) | 17,973, 5,832, 2,509, 3,034 | 113 late uploads (c) |
| 3 | `7af4db4` | B | 2,865,776 | 17,562 | 62,192 `append_failed` (b) | 16,144, 5,233, 2,260, 2,724 | 116 late uploads (c) |
| 4 | `35d2064` | A | 2,931,135 | 18,048 | No violation | 16,546, 5,758, 2,341, 2,786 | No violation |

The commit of the first binary was not recorded, and is inferred from its build time. No fault made a log node exit by itself.

- (a) The probe's machine ran out of ephemeral ports, so it saw segments late and most of its commands failed. The
  store's log gives a maximum lag of 10.3 s. Later runs enabled `tcp_tw_reuse`.
- (b) All are refusals. In run 3 they lie between 174 s and 187 s; the disks were full from 169 s to about 185 s. The
  checker has no full-disk fault to declare. With `allow_refusal`, both records have no violation.
- (c) The probe makes no exception for outages. Each of these waits lies within the store outage, give or take 1 s
  before it and 8 s after it, and the promise needs a working store.

In run 3, commits on long-lived timelines took over 1 s only when two racks were down, unverified or full.
In run 4, no read failed, and commits took over 0.5 s only while all log nodes were down. That outage caused the worst
commit (7.5 s) and delivery delay (6.9 s). Upload lag was at most 10.3 s, and put amplification 1.0025.

### Can the checks fail?

The probe detected each of six mutations of its records: a flipped byte, a truncated log, a stale read, a missing
segment, foreign bytes and a stale page. On real evidence, `walbroker check` detected one trim moved 2 s earlier, a
truncated applied log and a second content for a segment. **It passed with a log node's event log deleted.** It now
refuses such evidence. It still cannot see a log whose end is missing.

Two earlier changes to the checker were reviewed:

- "Report a slow replica as not converged, not as data loss" loses no strictness. Every case that left `record_lost`
  still fails as `not_converged`.
- "Allow an upload that a pause separated from its lease check" is necessary, but wider than its reason. It excuses an
  upload at any time after the pause, if the segment was complete before it. Later segments and all content are still
  checked.

The checker then had no [bound on commit latency](history-checker.md#commit-latency), and it excuses a failed read
during a fault on any one replica. Run 3's histories were therefore parsed separately: reads of long-lived timelines
failed only during the store outage.

### Findings that remain

1. **A source that only follows its peers is kept.** A rack was cut off from the writers, one other rack and the store,
   but not from page servers. It fetched each commit soon enough to avoid `source_lag_timeout`. For all 40 s, delivery
   p99 was about 1 s instead of 17 ms, and at most 1.9 s. A rack with full disks likewise caused up to 2 s. P3 holds.
   Consumers now [leave such a source](source-failover.md#slow-sources).
2. A timeline created while log nodes cannot reach the store commits nothing until they can.
3. Each client command reads up to 256 catalog batches, and one opened 19 connections. A script that runs more than
   about 14 commands a second exhausts 16,384 ephemeral ports.
4. A node that starts before `cluster init` exits with an error that says so, and needs its supervisor.
5. When a rack could send but not receive, delivery stalled for 0.7 and 0.9 s, against 0.3 to 0.5 s for other full cuts.

### Figures from separate machines

Both use the first binary, TLS and the tunnels.

`walbroker bench broker --broker HOST:PORT --certificates DIRECTORY`: 600,000 updates/s in and 1.8 million deliveries/s
out, for 20 s. No value was wrong, missing or out of order. The output of one further steady run was lost.

| Case | Three runs | Broker cores | Peak RSS |
|---|---|---|---|
| Steady | Delay p99 39.7, 39.9 and 39.7 ms; maximum 65 ms | 0.59 to 0.64 | 187 MiB |
| Killed, and down for 2 s | View rebuild 1.89, 1.75 and 1.40 s | 0.73 to 0.76 | 178 MiB |

One log node was wiped three times under 8,000 appends/s. It has 6,667 replicas and 1,660 MiB, and six peers. Its disk
writes 1,100 to 1,500 MiB/s (`dd oflag=direct`). Its idle link receives 470 MiB/s from those peers over plain TCP.

| Start until all verified | MiB/s | Of the link | Of 1,100 MiB/s | Commit p99 in the 10 s before | During |
|---|---|---|---|---|---|
| 13.4 s | 124 | 26% | 11% | 34.3 ms, just after the prefill | 32.1 ms |
| 15.7 s | 106 | 22% | 10% | 24.6 ms | 25.5 ms |
| 11.1 s | 149 | 32% | 14% | 24.4 ms | 26.4 ms |

Commit p99 rises by at most 8%, unlike [on one shared disk](placement.md). The rate misses half of either bandwidth;
its limit was not profiled. This run's check reported 29 `wrong_bytes`. They match the 29 segment reads that exceeded
their timeout in the read-back, which did not retry then, so those objects were not compared directly.

## The read probes' thread

A model that did not write `2e470f7` read it. A probe's latency still starts at the acknowledgement, so it includes the hop to the
new thread, and the number of probes and the bounds are unchanged. The instrument is as strict as before.
