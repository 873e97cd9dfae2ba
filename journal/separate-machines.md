# Rack faults with a machine per node

Each node had a 4-core virtual machine, joined by user-space tunnels, with TLS and default settings. Store requests took 25 ms at the median and
200 ms at p99. An open-loop generator outside this repository offered the reference load through the client library. After each acknowledgement it
read the written page (*read stall*) or an unwritten one (*delivery stall*) on a sample of timelines, so both include a round trip. Cells are the p99 of
each affected timeline's worst delay, in ms, in equal windows before the fault, in it, and after the rack's return.

## A tenth of the fleet, at `de21140`

Three racks, so every timeline is affected. The faults lasted 15 s, and began after 615 s of load.

| Fault | Delivery: calm, fault, return | Read: calm, fault, return |
|---|---|---|
| Cut off | 14.2, 20.0, 21.8 | 13.1, 21.2, 21.5 |
| Cut off and without power | 14.5, 13.6, 14.1 | 14.0, 15.6, 16.9 |
| Cut off | 17.7, 13.8, 14.3 | 14.6, 12.7, 16.9 |

## The whole fleet, with nodes at `64fd5da`

The 20 writers also had the change of `c585ff3`. The faults lasted 12 s, and began 618 s after the first load. That load had gaps of about two
minutes in all, while [writer builds were compared](contention-pacing.md#the-whole-fleet-saturated-the-writers-network).

| Fault | Delivery: calm, fault, return | Read: calm, fault, return | Commit p99: calm, fault, return |
|---|---|---|---|
| Cut off | 46.6, 42.5, 42.5 | 49.2, 39.4, 49.2 | 39.9, 42.5, 36.4 |
| Cut off | 38.4, 32.3, 34.8 | 41.5, 33.3, 31.0 | 33.3, 29.2, 31.0 |
| Cut off and without power | 43.5, 66.6, 49.2 | 43.5, 54.3, 45.6 | 33.8, 36.9, 37.4 |

No append or read failed from 18 s before the first fault to the end, and the 2,012 sampled logs were read back whole. The slowest single read
took 250 ms. A fault can lower the stall, probably because the tunnels then carry a sixth less. The third fault's higher tail was not traced.

Ten of the 90 log nodes peaked between 366 and 555 MiB, against a median near 200. They included the three that the clients were given as `--nodes`.
Each of the 20 clients lists all 200,000 timelines when it connects.

Listings have since shared one encoded copy.

## A tenth of the fleet, at `277153a`

The faults lasted 10 s, and began after 606 s of uninterrupted load. Nothing failed, and the 579 sampled logs were read back whole.

| Fault | Delivery: calm, fault, return | Read: calm, fault, return | Commit p99: calm, fault, return |
|---|---|---|---|
| Cut off | 14.8, 13.8, 14.3 | 14.0, 12.8, 14.6 | 8.0, 14.7, 13.7 |
| Cut off | 17.7, 18.4, 17.4 | 16.4, 17.2, 18.4 | 8.6, 8.7, 8.2 |
| Cut off and without power | 12.9, 17.2 | 13.7, 20.5 | 7.5, 10.8 |

Before that, three runs alternated with 0.3.0 on the same machines. Ranges cover four writers, in ms.

| Build | Commit p50 | Above bare | p99 | At eight times the load: p50 | p99 |
|---|---|---|---|---|---|
| 0.3.0 | 9.0 to 12.0 | 6.8 to 8.7 | 14 to 19 | 11.8 to 12.9 | 18 to 23 |
| `277153a` | 3.6 to 5.6 | 0.9 to 1.5 | 6 to 11 | 4.9 to 17.4 | 9 to 29 |

At eight times the load, one writer was slower than with 0.3.0 in two of three runs. Its batch interval had probably grown, which was not traced.
