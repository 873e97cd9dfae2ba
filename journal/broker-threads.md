# Broker: flush policy and threads

## Problem

At the reference rate, messages cost more than reports: the broker used 0.54 cores at 200,000 updates/s and 0.53 at
600,000. That is about 30 µs per gRPC message. Ten fleets send too many messages for one thread.

All figures are from `walbroker bench broker` on 32-vCPU AMD EPYC virtual machines. Each table is from one machine and
one commit unless it says otherwise, so compare only within a table.

## Flush policy

Reference fleet, nodes publishing every 10 ms, one thread, 20 ms flush interval, two runs each:

| Policy | Cores | p99 ms |
|---|---|---|
| Each session counts the interval from its own last flush | 0.56, 0.58 | 31 |
| All sessions flush at multiples of the interval | 0.53, 0.54 | 26 to 27 |
| That, and an idle thread pauses 1 ms before it polls | 0.39, 0.46 | 26 to 28 |
| That, with a pause of 4 ms | 0.41, 0.46 | 31 to 32 |

The same load with two I/O threads, three runs each:

| Flush interval | Cores | p99 ms |
|---|---|---|
| 2 ms | 1.89 to 1.96 | 12 |
| 10 ms | 0.74 to 0.83 | 15 to 17 |
| 25 ms | 0.46 to 0.58 | 31 to 32 |
| 50 ms | 0.38 to 0.46 | 56 to 57 |

Chosen: aligned flushes every 25 ms and a pause of 2 ms. Reports are published once a second, so a shorter delay
improves no decision.

## Threads

| Design | Reference, cores | Rebuild ms | High rate | Ten fleets |
|---|---|---|---|---|
| One thread | 0.36 | 1,051 | saturated at 8,000,000/s | p99 5.1 s, half conflated |
| Four threads that each lock the router (`eb4d247`) | 0.86 to 0.90 | 1,387 | slower than one thread | collapsed |
| A routing thread, and I/O threads behind queues | 0.51 with three | 746 with two | 8,000,000/s on 1.6 cores, p99 36 ms | see below |

These are single runs, and the second row and the first row's last cell are from earlier commits on other machines.

The shared lock was the first guess, because routing is short. It never used more than 1.25 cores, most likely because
waking a waiter in a virtual machine takes longer than the critical section.

Its collapse exposed a design fault. A client treated 3 s without an acknowledgement as a dead broker, so an overloaded
broker lost its sessions and then had to rebuild them: 4,234 reconnections, and 13.7 million final values missing after
20 s. Now heartbeats get a turn every 4 ms, 3 s applies only to complete silence, and missing acknowledgements get
20 s. At 16,000,000 updates/s on one thread, no client reconnects.

Chosen: one routing thread and three I/O threads. `--io-threads 0` keeps the single thread, which is cheapest per report.

## Ten fleets: the target is missed

| Step | p99 ms |
|---|---|
| Two I/O threads, 50 ms flushes, replicas placed on any nodes | 2,327 |
| The benchmark bounds each node's peers to 90, as the catalog bounds them | 1,262, 2,048 |
| That, with mimalloc preloaded (not kept: it would change every node's memory use) | 172 |
| Instead, each outbox alternates between two buffers, so that no thread frees another's | 108 |
| Three I/O threads, runs of 8 s | 87, 100 |
| Final code, runs of 15 s on another machine | 210, 243, 975 |

CPU time (2.8 cores) and memory (1.6 GiB) meet their targets, and nothing is conflated. The routing thread is the limit.
In the 87 ms run it was 90% busy, with 120 ns per update in routing itself, while each I/O thread was 53% busy. In the
975 ms benchmark the host also withheld 19 s of vCPU time.

Not built:

- **Routing shards.** They are the next step. Shards with their own connections would multiply the messages, which are
  the main cost, so they must share each node's stream: partition handles by timeline, route each part on its own
  thread, and join the parts into one message per flush.
- **Raw framing.** It would relieve the I/O threads, which are not the limit in any case that misses its target.
