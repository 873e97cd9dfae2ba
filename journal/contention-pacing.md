# Batching only under contention

## Problem

In 0.3.0, `Pacer` delayed input whenever other processes used 8% of the machine. On a machine per node, the network's own processing
is enough for that, so every stage paused although three of four cores were idle. Commit p50 was 12 to 16 ms, and 6 to 10 ms with batching
off. A writer that waits for each commit took 7.6 ms beside other clients, and 1.3 ms alone.

Batching is still needed when 140 nodes share 32 cores: a wake-up costs as much as dozens of messages, and loops that share processors
do not batch by themselves.

## Signals

Both come from `/proc/thread-self/schedstat` of the loop's thread, at the reference load per node.

| Set-up | Wait in the run queue over run time | Mean wait per wake-up |
|---|---|---|
| A tenth of the fleet, a 4-core virtual machine per node, no batching | 0.15 to 0.55 | 16 to 100 µs |
| A quarter of the fleet on one 8-core machine, batching at 8 ms | 0.8 (writer), 1.43 (log node), 1.8 (page server) | 284 to 675 µs |

- **The loop's utilization** was rejected on paper. A saturated loop already batches, and a starved one has a low utilization.
- **The mean wait per wake-up** depends on the processor and the hypervisor, and its two ranges nearly meet.
- **The ratio** has no unit, and was chosen, with a target of 0.75. The first guess was that an idle machine has a ratio near 0. Waking an
  idle virtual core counts as waiting, so it reaches 0.55.

An integral controller sets the interval between 0 and `batch_interval`. A pause follows only an iteration with messages of at least four
timelines, because a lone writer that waits for each commit gains nothing from it.

A new session's first request waited for a second iteration, since the socket was registered after the poll. It is now read in the iteration
that accepts it.
