# Each shard has a follower

The catalog has since [taken over the choice of followers](shard-roles.md), which fixed the rolling restart below.

## Problem

A rack also holds page servers. With one server for each shard, the loss of a rack stalled reads for 6.3 s: five missed
probes, a catalog commit, a claim and a replay. None of these steps is needed for a right answer. A committed checkpoint and
the committed log after it give an exact page on any server.

All figures are from a fifth of the reference fleet (18 log nodes, 10 page servers, 40,100 timelines) on an 8-core virtual
machine, with 25 ms store latency. Each is one run, and the variants were not alternated.

## Design

- **The follower is a pure function of the catalog.** The catalog does not know who is dead, but a dead server has lost its
  shards, so "owns a shard" stands in for "is alive". That needs no stored format. The ranking starts at the shard's first
  owner, so a takeover and a return each keep one server that has replayed the shard.
- **Patches are idempotent**, so a follower's changes may start anywhere below the owner's checkpoint. It needs no agreement
  on where checkpoints end, and keeps its state when it is promoted or demoted.
- **Fast takeover is a follower on demand.** A short timeout for shard moves would cause false moves on busy processors.
  With `--no-followers`, a 200 ms probe timeout only starts a replay, and ownership still moves after five seconds.

## Followers against fast takeover

| `rack-loss` | Stall p99 / maximum ms | Read stall p99 ms | Page server cores without a fault | Peak MiB without a fault |
|---|---|---|---|---|
| Followers, one stream each | 272 / 330 | 301 | 1.23, before the patch buffer | 215 |
| **Followers, two streams each**, four runs | 14 / 26, 17 / 34, 18 / 28, 71 / 103 | 246, 65, 79, 208 | 1.02 | 221 |
| Standby, one stream | 446 / 606 | 457 | | |
| Standby, two streams | 406 / 537 | 449 | 0.89 | 143 |

Two of the four runs had a cache of 256 MiB, which changed nothing. Followers double the bytes streamed to page servers,
which was not measured separately.

One stream each does not suffice: a follower whose only source is in the owner's rack waits for the source timeout. A rule
that keeps a follower's source out of that rack was not built. It would not cover log nodes that are merely slow.

## Each change

| Change | Before | After |
|---|---|---|
| Patches go to one buffer for each timeline, instead of a vector for each page. The second stream was added between the two runs, so the gain of the buffer alone is unknown. | 1.23 cores | 1.02 |
| One role change each 90 ms. A takeover had started 16 checkpoints, transfers and sets of subscriptions at once on each neighbour. | Stall p99 29 and 90 ms | 14 |
| Streams are suspended for 0.5 s after a long pause of the process, which had requested its whole gap. | 57 and 80 ms just after the return, in two of three runs | Under 35 ms in two runs, 75 in one: not proven |
| New blocks enter the cache of both servers. | Not measured alone | `get_page` p99 9 ms |

## What failed, and what remains

- Assigning a shard to an unprobed follower passed shards from one dead server to the next when 20 adjacent servers failed.
  A server now also probes the neighbours of a silent owner.
- Ranking only active servers changed every follower of a draining server, just when they were needed.
- Restarting ten adjacent page servers one second apart stalled delivery for 222 ms and reads for 1.9 s at p99. A shard then
  moves on before it is claimed. Readers asked only the last previous owner, and a new server waited 2 s for a checkpoint
  from a peer without the shard. Both are fixed. That run then had 496 and 791 ms, so it remains far above the 30 ms target.
  Up to half of these ten servers are away at once, the others carry several times their load. See "Rolling restart" below.
- Those runs also had one and three `stale_epoch` findings, all on follower streams whose counter had dropped. The checker
  joined the streams of two processes of one page server if the second began where the first ended. It now separates them.
  One history confirms it: 0 findings with the separation and 10 without. Each of the 10 was on a timeline whose stream had
  been joined across two processes, with counters such as 20,079 and then 6,100.
- The read stall misses its 50 ms. Its p99 nearly equals its maximum and follows the worst commit latency, which suggests one
  pause of the reading process or the machine. Cache misses were the first guess, and a larger cache refuted it.
- CPU misses its targets: five times these figures is 5.1 cores with followers, 4.5 without and 1.2 with no appends.
  Applying is about 5% of the profile. The kernel is 38%, allocation over 10%, and the harness's applied log 4%.

## Rolling restart

It misses its target, and two attempted fixes were reverted. What the runs showed:

- **Shards accumulate.** A drain takes 4 to 9 s, so about six of the ten servers are away at once, and each passes its shards
  to the next one to stop. Successive handovers moved 16, 24, 32, 40, 56, 56, 64, 72, 80 and 104 of the 160 shards.
- **A later fleet change erases the predecessor** of an assigned shard that is not loaded yet, and a restarted peer counts as
  silent for 10 s. Both skip the pacing and the checkpoint request. One server claimed 40 shards in 0.4 s. The sampled stalls
  of that run were mostly on that server, after the previous one had left. The machine was at most 85% busy.
- **That defect also bounds the wait.** With pacing, 100 shards take 10 s, and a shard can move on before any server loads
  it. One first owner streamed until its 15 s handover timeout, and left 1.5 s before a successor applied anything.
  `PageReader` asks previous owners for only 6 s, which probably explains the read stall.

| Stall p99 / maximum ms | Only page servers restart, 1 s apart | `rolling-restart` | Its read stall p99 ms |
|---|---|---|---|
| Current code | 651 / 872, 171 / 553 | 207 / 260, with an earlier build | 557 |
| Keep the predecessor, and clear a restarted peer's silence | 17 / 36, 20 / 46 | 860 / 1,778 | 11,993 |
| The same, with a 6 s overlap instead of 2 s | 23 / 77 | | |
| The same, with a 2 s overlap, and no pacing after a second fleet change | | 668 / 1,016 | 7,143 |

The page-server-only runs measured no read stall, and their faults began at 8 s instead of 45 s. They made the first fix look
complete. With that fix and each restart waiting for the previous one, the stall was 16 / 52 ms.

Not tried: load owned shards before followed ones, request the checkpoint from the server that holds the claim, let readers ask
that server until a successor claims, and let a draining server avoid successors that have a backlog of unloaded shards.

## Planted faults

Each was applied alone and never committed. The simulation ran 200 seeds, and the processes ran `small/rack-loss`.

| Fault | Failing seeds | Real processes |
|---|---|---|
| A follower answers below `min_lsn` | 184 | 605 `wrong_page` |
| A follower reports its applied LSN as durable | 199 | Not run. The consumer drops a follower's reports too. |
| A promoted follower reports its applied LSN as durable | 35 | 48 `early_trim` |
| A follower behind a checkpoint keeps its position | 2 | Not run |
