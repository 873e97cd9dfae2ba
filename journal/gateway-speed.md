# The cost of the gateway's hop

Targets: 200,000 appends/s over 10,000 timelines on four cores, 0.3 ms added at the median, and a new gateway within 250 ms.
All figures here are from release builds with TLS and 200-byte records, on 32 virtual cores **with a load average of 50 to 120** from other work.
Processor times are usable. Latencies are upper bounds.

## Roofline

Four cores give 20 µs for each append. Estimates for a batched one:

| Work | µs |
|---|---|
| AES-GCM on 260 bytes in and 3 × 250 out, and the acknowledgements | 0.2 |
| Socket copies of 1.3 KB | 0.3 |
| Decoding, with a hexadecimal id | 0.15 |
| The writer: 3 requests and 3 acknowledgements | 0.7 |
| About six cache misses in the tables of 10,000 timelines | 0.5 |
| Sum | 1.9 |

A unary call costs tens of microseconds in HTTP/2 alone, and a stream for each timeline has no shared frames. So the fast form is one stream
of batches, whose results are packed ids.

One append alone adds two thread wake-ups, four socket calls, and TLS and HTTP/2 at both ends, in each direction. A direct commit without a disk
has the same two wake-ups, so the floor is about that of such a commit.

## Measurements

| Change | Gateway's µs per append, in alternating runs | Kept |
|---|---|---|
| First version | 2.9 to 4.7, median 4.3 | |
| Small appends share 2 KiB allocations | 2.6 to 4.0, median 3.5 | Yes |

The first profile had 27% in libc and 6% in reference counts, and 2% in AES-GCM. A client that writes directly takes 3 to 5 µs on the same machine.
So 200,000 appends/s take under one core.

| Attempt | Added at the median, with the logs on tmpfs | Kept |
|---|---|---|
| 4 threads, load 90 to 100; a direct commit takes 0.45 ms | 0.54, 0.63 ms | Yes |
| 1 thread, likewise | 0.47, 0.54 ms | As `threads = 1` |
| 4 threads, load 120; a direct commit takes 0.67 ms | 0.81 to 0.82 ms | |
| The same, and the writer yields before it sets its timers, which wakes another thread | 0.77 to 0.91 ms | No |

I expected the work-stealing runtime to be the gap, since a trace shows two futex calls in each direction. It is at most 0.1 ms. The rest follows the
machine's load, at 1.1 to 1.4 times the direct commit. A runtime for each connection was therefore not built: it would also cost an election whenever
a client's opening and its session take different threads.

## Leaving a gateway

| Fault | Longest wait with 1, 1,000 and 10,000 timelines |
|---|---|
| None | 55, 33, 50 ms |
| Killed | 55, 74, 90 ms |
| Paused | 211, 224, 344 ms |

A killed process resets its connections. A silent one is pinged after 70 ms, and left after 100 ms more, but only for a gateway that answers.
A plain timeout would also move a client that was itself paused, and each move costs an election for every timeline. The timeout doubles with
successive moves, so an overload does not chase its clients in a circle. A subscriber of an idle timeline pings only every 2 s: at 70 ms,
10,000 of them would send 140,000 pings a second.

## The last run

With the load average near 60 and falling, and the queue by tenant:

| Measure | Result |
|---|---|
| 200,000 appends/s offered, three runs | 195,000 to 200,000 committed, at 4.0 to 5.4 µs. Direct writers got 194,000 to 196,000 from the same log nodes. |
| Added at the median, 4 threads | 0.51 to 0.53 ms in four runs, and 0.76 in one |
| The same with 1 thread; and without TLS | 0.37, 0.45 and 0.90 ms; 0.38 to 0.50 ms |
| A quiet tenant's p99 beside 800,000 appends/s at its gateway; at the other | 21 to 36 ms; 13 to 19 ms |
| Longest wait with 1, 1,000 and 10,000 timelines: killed; paused | 33, 35, 53 ms; 190, 189, 240 ms |

**The target of 0.3 ms is missed.** A direct commit on tmpfs took 0.24 to 0.35 ms in the calmer runs, so the floor on this machine is already at the target.
The benchmark pauses 3 ms before each append, which lets every core go idle. One thread for each connection could save about 0.1 ms.
