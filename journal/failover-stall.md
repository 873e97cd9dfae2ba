# Where the slice's stall and slow commits came from

## Problem

In `region-slice.toml` the stall p99 was 78, 24 and 53 ms in three runs, against a target of 30. Commit p99 in the fault was 30 to 48 ms, and 158 to 215 ms
if the zone lost power. Nobody knew when in the fault the time went.

## The limit

A surviving page server's primary is the replica in its own zone, which the fault does not touch. So no stream has to change before it can deliver, and the
limit of the stall is the calm stall: 3 ms with the logs in memory, and 5 to 9 ms on a disk. The limit of a commit in the fault is the slower of two syncs,
where it was the median of three. Everything above that is an event loop that does something else. The stall is each timeline's worst delay, and a
pause of 50 ms reaches 5% of the quiet timelines and most busy ones. One such pause in 20 s therefore sets the p99.

## Method

A temporary patch logged each of about 50 functions of the event loops that took over 2.5 ms, with its time, beside `--series`. Other work kept the machine's 32
cores at a load of 80 to 150, so the fleet had real-time priority and its logs were on tmpfs. The build had no LTO. The fault began at 22 s instead of 55 s,
and kept its 20 s. Each figure is one run. A first run on the shared disk had commits of 5 s before any fault, and was useless.

Pauses of about 50 ms inside a socket write are probably the kernel's throttling of real-time threads, and I ignored them.

## What the trace showed

| When | What | Cost |
|---|---|---|
| The fault's start | Nothing | Delivery p99 stays under 12 ms |
| 2.5 s later | Each writer closes its session, and frees what it has queued for the silent node | Commits of 30 ms, for 0.2 s |
| 4 to 6 s later | The exclusion starts 33,000 state transfers with one partner, in windows of 1,024 | Commit p99 of 20 to 40 ms, for 1.5 s |
| 17 s later | Each survivor starts to follow the other's shards, and one batch on each page server takes 12 to 121 ms | **The stall: 16, 54 or 136 ms** |
| The return | Donors send megabytes per iteration, and writers wait for the returning node | Commit p99 of 20 to 60 ms, for 4 s |
| A page server's restart | It reports its catch-up as a backlog, and the log nodes cut its writers to 60% again and again | Commits of 900 ms |

The long batch comes when the number of awake timelines grows from 22,000 to 33,000. A profile of a run in which it took 12 ms shows page faults in the rehash
of the replay's map, whose values were inline. That explains why runs with a fault of 8 s met the target: they ended before this step. It also
explains the spread, because a virtual machine's first touch of a page has no steady cost.

## Changes

| Change | Rule |
|---|---|
| A budget for each iteration | A log node starts 96 fetches and reads 1 MiB for nodes that are behind, and then reads its sockets again. A window that starts at once returns at once, whatever its size. A smaller window would instead slow catch-up with the round trip, which [has failed before](exclusion.md#a-busy-fleet). A rate would slow a reboot of all nodes, when no commit needs the time. |
| A window of 128 digests instead of 512 | Their answers cost 10 to 20 µs each. |
| No wait for a returning node | Its fetched bytes filled the batch, and the writers' announcements its processor budget. Both made it look overloaded, and an overloaded third replica makes busy timelines wait a third of the time. |
| No backlog signal during a catch-up | The consumer compares what it consumes with what its writers commit, and signals only below twice that. A log node cannot tell, because in another zone it sends only notices. |

My first rule for the announcements exempted every session in its first 2 s. An existing test failed, in which an overload starts with the session. The rule now
looks for the announcements themselves.

| | Before | After |
|---|---|---|
| Pause: commit p99 in the fault, ms | 30.2, 20.4 | 8.8 |
| Pause: wake-up p99 in the fault, ms | 69, 53 | 19 |
| Pause: catch-up, s | 5.2, 4.4 | 3.9 |
| Power loss: commit p99 in the fault; its maximum, ms | 261; 975 | 19; 51 |
| Power loss: wake-up p99 in the fault, ms | 82 | 49 |
| Power loss: catch-up, s | 5.6 | 7.1 |
| 500 wake-ups a second in the pause, for 13 s of it without store and broker: their p99, ms | | 55 |

The changes were measured together. Their periods in the series differ, so each one's gain can be read there: the worst commit p99 of 100 ms fell from 901 to
33 ms at the page server's restart, from 39 to 19 ms at the exclusion, and from 62 to 34 ms at the return.

## On an idle machine

One run of each unchanged scenario at `6de3d06a`, which also has the page server's threads and its map of boxed timelines. It had 32 cores and one disk.

| Scenario | Stall p99 / maximum; calm, ms | Commit p99: calm; in faults, ms | Cores of log nodes; page servers | Result |
|---|---|---|---|---|
| `region-slice` | 17 / 23; 6.2 | 7.7; 20 | 3.0; 1.9 | Wake-up p99 of 42 ms in the fault. Two other bounds are missed, of which the cores are one. |
| `region-double` | 354 / 680; 289 | 4,358; 4,882 | 5.1; 3.6 | 535,000 failed appends, 10 late commits, catch-up of 26 s |
| `rack-loss` | 53 / 89; 14 | 109; 207 | 13.9; 8.0 | No broken promise, two missed bounds |
| `rolling-restart` | 444 / 618 | 48; 590 | 14.5; 7.9 | No broken promise, four missed bounds |
| `reboot-beside-dead-rack` | 232 / 717 | 62; 6,849 | 14.6; 6.6 | Passes, with 196 failed appends |
| `triple-load` | | 24,510 | 14.1; 5.6 | 14 million failed appends, 133,000 late commits, 165,000 source changes |

The slice's stall is 2.8 times its limit. `region-double` has 20 s of normal latency between two collapses, the first of them before the fault, while 23 cores are free. That points to
the one disk, which must take about 650 MB/s, and which [limits `triple-load`](triple-load.md). I did not measure the disk in either. The generator of the last two was seconds late.

A fifth of the reference fleet on tmpfs, with 18 log nodes and 12 page servers at the same load each, passed `rack-restarts` with a stall of 2.8 / 22 ms. The whole fleet did not run it.

## What remains

- On many machines, [a zone's return](where-the-time-goes.md#the-hard-cases) was far worse than its loss. The budgets above bound the catch-up in it, but that run predates them. Page servers
  still resume and replace their standbys at fixed rates, whatever the load of the sources.
- A page server's claim of a shard walks all of its positions in the event loop. Claims and adoptions took 5 to 17 ms.
- A log node's sweep takes up to 8 ms while most replicas have a state transfer due.
- A writer frees a dead session's queue on its own thread.
