# The cost of a small append across a fleet

## Roofline

The reference scenario has 300,000 appends a second, so 10,000 on each log node.

| Hop | Unbatched, per second | Unit cost | Cores |
|---|---|---|---|
| Append, acknowledgement and commit announcement, to 3 replicas | 2,700,000 messages | 10 to 40 µs on loopback | 27 to 108 |
| Stream to the page server | 300,000 messages | the same | 3 to 12 |
| Sync | 900,000 | the shared disk does 19,400 a second (`fio`, 90 jobs, 8 KiB) | impossible |

Unbatched, the fleet does not fit 32 cores. With one turn every 8 ms, a log node does 125 syncs and
about 1,300 socket writes a second, and the fleet needs 11,000 syncs a second. With batches of
thousands, one log node carries over 430,000 appends per core, which would be 2 cores for the fleet.

## What was measured

A quarter of the fleet (24 log nodes, 13 page servers, 79,000 appends a second) ran on three 8-vCPU
machines, once on each. All runs saturated the processors, so a gain shows as delay and not as cores.
Cells are delivery delay p50 / p99 in ms.

| Version | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Sends deferred by up to 8 ms, thread wakes for every input | 38 / 215 | 22 / 141 | 23 / 197 |
| Prefetching, no pacing | 47 / 301 | 27 / 200 | 22 / 169 |
| **Prefetching, thread blocked between turns (8 ms; page servers 4 ms)** | 15 / 93 | 27 / 213 | 16 / 86 |
| The same with mimalloc | 13 / 109 | 24 / 270 | did not start |
| The same with jemalloc and huge pages | 12 / 62 | 23 / 297 | 19 / 176 |

Blocking the thread helped on two machines and not on the third. Deferring only the sends was the
wrong idea: the thread still woke for each packet, with cold caches. Neither allocator was better than
the noise. The comparisons below are more sensitive.

## The bottleneck

A log node still uses about 15 µs for each append at this rate, six times its cost in large batches.
The profile is flat: system calls 31% (the synced write 11%, socket writes 10%), replica lookup 7%,
copies 4%, decoding broker reports 3%, and nothing else above 3%. Four processes share each core, so
every turn starts with cold caches and TLB. The first guess, that gRPC framing would dominate, was
wrong.

The interval grows with the number of active timelines and not with the message rate. A rate rule
would also delay one PostgreSQL that waits for every commit.

## Single changes, side by side

The machine's speed varies more between runs than these changes do. Each variant therefore ran at the
same time as the others, on 32 vCPUs, as a fifth of the fleet: `scenarios/reference-fleet.toml` for 18 s
with 18 log nodes, 10 page servers, 2 writers and a fifth of each class and of the reads. Temporary
switches in one binary selected the variant. Cells list three rounds, of which the last was disturbed.

| Variant | Log node cores | Commit p50, ms | Commit p99, ms | Idle first record p99, ms |
|---|---|---|---|---|
| No replica prefetching | 2.24, 2.30, 2.61 | 18, 18, 20 | 30, 26, 210 | 95, 75, 512 |
| Prefetching by ordinary lookups | 2.17, 2.22, 2.54 | 19, 18, 21 | 31, 26, 200 | 112, 78, 453 |
| Prefetching without comparing keys | 2.07, 2.15, 2.46 | 18, 18, 20 | 32, 26, 184 | 93, 84, 481 |
| **The same, acknowledging within the turn** | 2.22, 2.31, 2.66 | 11, 11, 15 | 23, 19, 179 | 58, 57, 377 |

- **Prefetching** saved 3%. Its lookups were still 11% of the event loop's time, because a key lies
  beside its replica and comparing it waits for that cache miss. Matching on the hash alone makes the
  saving 6% to 8%.
- **Acknowledging within the turn.** A sync usually ends while the thread sleeps, and its replies
  waited for the next turn. The extra wake-up costs 7% to 8%, and saves 7 ms on each commit and on both
  round trips of an election. With five such fleets and glibc's allocator the machine was saturated,
  and it gained nothing: medians of 86, 72 and 42 ms against 75, 74 and 36 ms.
- **The load generator** ordered all its timelines in one heap, which the second row still had. Time
  buckets lowered the writers from 0.82, 0.87 and 0.91 cores to 0.78, 0.85 and 0.88.
- [The allocator](allocator.md) was compared in the same way.

Merging the appends that one timeline makes within a tick was not built. By the load's distribution it
would remove only about 6% of the requests.

## A machine per node

Both runs had 90 log nodes and 50 page servers on 2-vCPU machines, and six load generators that
offered the whole reference load. One generator's 33,418 timelines were recorded and checked.

| Run | Stall p99 / max, ms | Delivery p50 / p99, ms | Commit p99 outside / in the fault, ms |
|---|---|---|---|
| A rack frozen, default settings | 328 / 354 | 27 / 81 | 362 / 362 |
| A rack cut off with the broker down, log nodes at `batch_interval` 6 ms | 360 / 430 | 39 / 118 | 289 / 422 |

The network was a user-space tunnel, whose process was at 98% of a core on the generator's machine.
The delivery figures therefore say little about a real network. The longer interval was meant to
relieve the tunnel, and did not. The first run reported one violation: the checker's final read of a
16 MiB segment timed out, and it did not retry, so that segment was not compared. The second had none.
The source load ratio was 1.36 and 1.40, but over the recorded sixth of the timelines only.

## Two pacers

`Pacer` defers a writer's sends with a timer and keeps receiving, because it shares its runtime with the program that
embeds it. `TurnPacer` blocks a node's thread, because a task that only defers its work is still woken by every packet.
One counts batches and the other active timelines. They share no logic, so they were not merged.
[Framed sessions](framed-sessions.md) later replaced both.
