# A shard always has a caught-up server

## Problem

In 0.3.0, `rolling-restart` stalled delivery for 1,319 ms at p99 and 9,372 ms at most, and reads for 13,828 ms at p99. The
[follower](followers.md) was a function of who owned shards, so each restart replaced followers too. Shards moved again
before they were loaded, and timers decided when the previous server left.

## Options

| Option | Result |
|---|---|
| Longer overlaps, and readers that remember previous owners | [Tried](followers.md#rolling-restart): read stalls of 7 to 12 s. No timer bounds a load. |
| Restart one server at a time | 16 / 52 ms, but racks restart together. |
| **The catalog names the follower and the successor, and a commit permits each exit** | Chosen. It also replaced the overlap timer, the previous owners, fence polling and move damping. |

- **"Caught up" is relative:** no larger backlog than the replaced server has. With an absolute rule, one timeline
  without a quorum would block every restart. Counting lagging timelines failed when both servers lagged. On one busy core, a
  shard returned to a server that was 77 MiB further behind. The former owner abandoned its checkpoint and paused at a follower's
  memory limit. Delivery stalled for 17 s. The lag is now in MiB. Two such runs then still stalled for 15 s, so it was not the only cause: see [below](#a-starved-follower).
- **A terminated server without a permit still counts** as a substitute. Otherwise two of them would wait for each other.
- **The table is advisory and stored whole,** because 0.3.0 drops it from relayed batches and snapshots. `small/rolling-restart`
  passes as an upgrade from 0.3.0, with its clients.
- **The cost** is a slower restart, 5 s on average and up to 12 s at full size, and a later repair: after a crash a shard has one
  server for 15 s instead of 5 s.

With 0.3.0's rule planted in `plan_exit` (hand over to any peer that answers), all three tests of `ownership::simulation`
fail within two seeds, and so does `every_shard_keeps_a_current_server_through_overlapping_restarts`.

## Results

Each cell is one run at full length with default settings: stall p99 / maximum; read stall p99, in ms. The full fleet shares
32 cores. The tenth has 12 log nodes, 6 page servers and 20,050 timelines, with its files on tmpfs and enough processor time.

| Scenario | Full size, roles only (`12d49ca`) | Full size, with the changes below except the last (`f030778`) | A tenth |
|---|---|---|---|
| `rolling-restart` | 137 / 212; 257 | Did not finish | 9 / 32; 18 |
| `rack-restarts` | 128 / 166; 315 | 49 / 109; 80 | 9 / 18; 14 |
| `rack-loss` | 100 / 210; 246 | 48 / 97; 157, on a busy host with a calm stall of 101 | 14 / 32; 24 |
| `second-rack-loss` | | | 9 / 18; 12 and 8 / 17; 18 |
| `source-kill` | | 19 / 53; 28 | 5 / 9; 12 |
| The other `source-*` | | | At most 12 / 34; 24 |

In the unfinished run, the host withheld 10 of the 32 cores. 49 of 50 servers then got no permit, and exited after their timeout.
`late-rack-loss` ran only on three log nodes and three page servers, beside other work: 59 / 59; 19, with a calm stall of 17.

The full fleet uses 24 of its 32 cores before any fault, without the store. Its spikes coincide with the takeover, 5 s after a
failure, and with each return. A tenth with a freeze and a restart had 6 / 11; 12 on free cores, and 42 / 71; 78 when confined to
four, so the cause is the wait for a processor. Two sources and two servers hide a delayed node, but nothing hides a delayed writer,
whose commit announcement every delivery needs.

## Each change

Only the last was measured alone for its effect on the stall.

| Change | Evidence |
|---|---|
| Lag comes from a scan of the streams for each probe, instead of two hash lookups for each timeline and second | From at least 6% of the event loop's samples to 2% |
| A shard counts as lagging until its first prefetch ends | Read stalls of 250 to 315 ms matched the store's latency |
| A paused server keeps its shards loaded, and resumes them one by one at fresh checkpoints | Releasing them also emptied its cache |
| Loads take 3 s and claims up to 8 s, where both had run at 5,000 timelines a second | Delivery p99 rose from 20 to 69 ms in the second of the takeover |
| A server with silent peers probes five log nodes instead of all | Beside 18 log nodes, a server that was cut off went from 41 to 85 sockets, with a peak of 102. It now goes from 39 to 52, with a peak of 70. They are connection attempts, which outlive their probe by 2 s. |
| A starting stream gets its second source outside the rate limit, which it had shared with claims | The maximum of `second-rack-loss` on a tenth fell from 338 ms to 18 and 17 ms |

Lowering the priority of checkpoint threads changed nothing on four cores: 42 / 71 and 43 / 60, one run each.

## Exit permits reached their timeout

At `f4f0223`, the full-size `rolling-restart` stalled for 51 ms at p99 and 105 ms at most on one 32-vCPU machine. On a machine where the same
fleet needs about 15% more processor time, `277153a` stalled for 12.1 and 12.8 s, and most restarts lasted for the whole shutdown timeout.
The first guess was a queue that one restart a second overfills. There is none: a server waits only for its two neighbours, and half of the
fleet can be away at once. It waits for one neighbour's return and, if the other leaves meanwhile, for that one's too. So the cliff is where
a return takes half of the 22 s. Two neighbours then time out together, and their shards have no server.

- **The prefetch fetched one batch at a time,** 107 MB in 4 s after a minute of load. With more data or a slower store it reaches its limit
  of 10 s, which alone passes the cliff.
- **"No larger lag" had to hold in 32 shards at once.** Two overloaded servers almost never show that. The simulation shows this with
  random lags. It was not observed in a fleet.

Four batches are now fetched at once, and `ownership::exit` divides the timeouts: a server tolerates a lag that doubles every 156 ms once a
terminated neighbour, or it itself, is short of time. It never tolerates an unloaded shard. What failed in the simulation:

| Attempt | Failure |
|---|---|
| Tolerance for any loaded substitute | A server left up to 2 s before its substitute would have caught up. A load must now be two rounds old. |
| Leaving the neighbour the time for one restart | When all get SIGTERM at once, a ring can need three turns. |
| Counting those rounds across generations | A fast restart inherited its predecessor's count. |

Twelve servers with 3,000 timelines and a store of 150 / 600 ms got SIGTERM 10 ms apart. Old and new alternated, and the two changes were not
measured apart.

| | Exits by timeout | Longest wait, s | Read stall p99, ms |
|---|---|---|---|
| Before | 4, 2 | 23.6, 23.4 | 668, 315 |
| After | 0, 0 | 12.6, 19.5 | 13, 11 |

With 200 ms between the signals, neither timed out in one run each. The full-size cliff did not recur on the machine of these runs, even with the old code:

| `rolling-restart`, one run each | Log node cores | Calm commit p99, ms | Longest wait, s | Stall p99 / maximum; read stall, ms |
|---|---|---|---|---|
| `667e86f` | 12.9 | 33 | 14.0 | 37 / 99; 41 |
| With all changes, while the host was slower | 15.6 | 93 | 14.3 | 118 / 266; 182 |

The two are not comparable, and neither meets the target. [Stalls at a return](rack-return.md) are processor time.

## Commits starved, and a restart had no bound

The cliff returned with a slower store. The full fleet reproduces it with a store of 120 / 900 ms, in 65 s of load with a SIGTERM every
second from 12 s and four rack restarts. The logs of twelve adjacent servers and the store's requests showed this sequence:

1. **Each plan conflicted with every other commit,** so the fleet applied at most one plan per batch, at 2.8 batches a second. A restart needs about
   five commits: its exit, its registration and three partial returns. Exits waited behind returns that had no deadline.
2. **A start took 8 s,** in about 15 rounds of store requests and the registration's commit. The division of timeouts allows 7 s for a whole restart.
3. A server reached its timeout while its neighbour was away. The stall was then the rest of that neighbour's start and load.

The runs with 12 s left no logs, so that they had the same cause is an inference. No timer of that length is involved in this one.

- **A third server loads a shard** whose servers are all terminated or absent when 12 s remain. An exit then needs one commit and one load,
  however long a restart takes. The server probes 16 neighbours on each side for that, because the nearest ones restart with it.
- **Returns and balancing wait** while a probed server is terminated.
- **A plan carries a digest of the roles that it rests on,** and conflicts only if that has changed. A committer that ignores the field applies the old rule.

| One run each, on 32 vCPUs with 9 to 15% steal time | Exits by timeout | Commits that timed out | Stall p99 / maximum; read stall p99, ms |
|---|---|---|---|
| `d55b094` | 12 | 6 | 5,898 / 8,028; 6,259 |
| Third servers and waiting returns | 13 | 189 | 1,483 / 4,014; 71 |
| With the digest | 0 | 9 | 881 / 1,884; 958 |
| With the second correction below | 3 | 34 | 717 / 2,327; 672 |

Third servers alone failed because their own commits starved. The last two runs do not show the stall of this design: the machine's disk slowed
for 15 to 20 s, commit p99 in faults was 2.2 and 7.7 s, and 1,035 and 12,895 appends overflowed. Their worst stalls lie in those periods. Outside them, the worst were 127 ms,
and 1,098 ms where two servers timed out whose commits had been delayed. With the usual store, `rolling-restart` had 55 / 151; 130 and no
restart longer than 10.7 s. These runs had a `disk_budget` of 1,536 MiB, and the last of 640 MiB, to fit on their disk.

`every_server_gets_its_exit_permit_although_restarts_are_slow` simulates restarts of 10 to 30 s. It found three defects of the first version:

| Defect | Correction |
|---|---|
| Distant servers took the third server's role for balance, once a second | Balancing takes shards only from an available owner. |
| A third server that was terminated next was replaced, so the set was never complete | It stays, and lets the server that named it exit first. |
| A server released and reloaded a shard between two probes, and its lag was tolerated as that of an old load | A new successor's load age restarts. No fleet run has this one. |

A timeout can still leave a shard without a server, if the third server's commit and load take over 12 s, or if all 32 neighbours are terminated or absent. The start itself is unchanged.

## A starved follower

With a database at 30 MiB/s, frozen owners and the whole fleet on one core, delivery stalled for seconds. There were three causes:

- **The follower's memory lasts 10 s, and the takeover took 6 s of them.** Its first checkpoint of 250 MB then ended 4 s after the timeline had
  paused. A follower that is short of memory now takes that shard after two missed probes.
- **A paused timeline counted as one without a source,** on both servers alike, so a shard could return to the one that was far behind. Its lag is now
  a value that only a lag of zero matches. This is from reading the code.
- **A server that continued after a pause took its shards back within 3 ms.** Its probe preceded the tick that detects the pause, so all streams
  appeared current, and the owner abandoned its checkpoint. A lag measurement now detects the pause too.

The worst stall was 9,699, 2,490, 2,753 and 3,883 ms before, and 33, 762, 3,310 and 85 ms with the first two changes, side by side.
The run with 3,310 ms revealed the third.
With all three it was 55, 111, 311 and 4,260 ms, so the stall is rarer but not gone. In most of these runs, old and new, the starved writer also
overflowed its buffer. A follower still pauses if its first checkpoint is slower than its memory fills, because the memory is freed only at the commit.
