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

## What remains

- A page server's loop takes 5 to 17 ms to claim a shard or adopt its checkpoint, and 4 to 8 ms to freeze its changes.
- A log node's sweep takes up to 8 ms while most replicas have a state transfer due.
- A writer frees a dead session's queue on its own thread.
