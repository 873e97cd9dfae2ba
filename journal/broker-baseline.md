# Broker: a batched Valkey baseline, and publishing page servers

## Problem

The broker was said to carry 11 times Valkey's deliveries per core. That baseline published one message per update,
while the broker's clients send batches. The benchmark's page servers also published nothing, although real ones report
each timeline once a second.

## Baselines

With a channel per destination, each publisher groups its 60-byte rows by subscriber and sends one message to each per
interval. Valkey then only copies bytes, and the routing moves to the clients, whose CPU time the ratio does not count.

One 8-vCPU machine (family 26) ran the load and one single-threaded server at a time, in alternation. Page servers
published. Rates are in thousands of updates/s.

| Valkey channels | Interval | Rate | walbroker: rate; cores | Valkey: rate; cores | Ratio |
|---|---|---|---|---|---|
| Per destination | 50 ms | reference | 800; 0.39, 0.40, 0.41 | 800; 0.99 to 1.00 | 2.55, 2.48, 2.43 |
| Per destination | 50 ms | highest | 2,588, 2,584, 2,826; 0.73, 0.70, 0.72 | 1,542, 1,681, 1,999; 1.00 | 2.30, 2.20, 1.97 |
| Per destination | 100 ms | highest | 2,664, 2,907, 2,441; 0.73, 0.69, 0.60 | 2,445, 2,666, 2,445; 0.99 to 1.00 | 1.49, 1.58, 1.63 |
| Per destination | 1 s | reference | 800; 0.43, 0.38, 0.44 | 800; 0.43, 0.54, 0.54 | 0.99, 1.42, 1.25 |
| Per timeline | 50 ms | fixed | 200; 0.36, 0.38, 0.36 | 200; 1.00 | not sustained, 1.98, 2.08 |

- Most of the factor of 11 was batching. Valkey's cost follows the number of messages, which falls with the interval.
- A ratio at a fixed rate says little. Valkey uses a whole core at half of its highest rate, and the broker uses 0.36
  core at a quarter of the reference rate.
- The broker's searches ended at 0.6 to 0.7 core, while the load used 3.6 to 4.7 cores on 6 threads. At 4,000,000
  updates/s it conflated 14 to 28% on 0.92 to 0.98 core.
- Not measured: the highest rates at 1 s, where Valkey may well be ahead, and a baseline with delta rows.

Chosen: the batched baseline is the default, and the docs claim the smallest ratio.

## Cases with publishing page servers

| Case | Cores | p99 ms | Other |
|---|---|---|---|
| Reference | 0.37, 0.41, 0.40 | 39, 40, 39 | |
| Evenly spread | 0.70, 0.71, 0.67 | 43, 44, 44 | client 2.1, 2.2, 2.1% |
| Bursts | 0.44 each | 48, 47, 46 | |
| Hot timelines | 0.44, 0.43, 0.40 | 42, 42, 41 | |
| Queries | 0.54, 0.55, 0.56 | 40 each | slowest query 281, 277, 271 ms |
| Restart | | | rebuild 755, 819, 827 ms |
| Frozen subscribers, on a second machine | 0.48, 0.47, 0.50 | 41, 42, 42 | current after 925, 774, 684 ms |
| Killed broker | 0.39, 0.42, 0.44 | 39, 40, 40 | |
| Frozen broker | 0.39, 0.43, 0.43 | 39, 40, 39 | client 2.0, 2.0, 2.1% |

## Ten fleets: not measured with page servers

Eight vCPUs cannot generate 8,000,000 updates/s. In three runs, one of them on huge pages, the load's 6 threads used 5.8
to 5.9 cores and published 4.0 to 5.3 million updates/s, so the p99 of 7 to 11 s describes the generator.

The routing thread was [85% busy](broker-threads.md#ten-fleets-again) at 6,000,000 updates/s. Scaled linearly, it needs 1.13
cores at 8,000,000, so one thread is unlikely to suffice, and a limit of half a thread needs at least three shards.

The next step is to restore the shards of `0e74c28` and measure them on 32 vCPUs. That commit is a prototype in three ways:

- It copies `apply_rows`, and its copy lacks the subscriber's tenant filter (`accepts_publisher`).
- The routing thread runs a shard itself, joins every buffer and sends every message, so it stays the busiest thread.
- Its shard count is a flag. It should follow the load, because shards gave one fleet no gain.
