# The cost of one replica and one append

## Problem

A log node of the reference fleet has 6,667 replicas, which do not fit the processor's caches. They lived in an `IndexMap`,
and every queue named them by timeline id. One append looked its replica up when it arrived, when its batch was sealed,
when it was synced, when its commit was announced and when it left the cache, and most of these steps had a prefetching
lookup of their own. A sweep visited every replica four times a second, busy or not.

In a profile of a fifth of the reference fleet, lookups and their prefetching were 7% of a log node's time, and the
allocator 9%. In an idle fleet the sweep took over a tenth.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Table | A vector of replicas and a map from id to index. A batch resolves all its ids first, and then prefetches six replicas ahead. Batches hold indexes. | `Slab`, whose `get` reads the entry's tag and so waits for the memory that it should prefetch. Handles per session, which would save one 54 ns lookup and change the protocol. |
| Periodic work | Every change passes through `ReplicaTable::update_at`, which recomputes two bits: unsettled and unreported. The sweep visits only set bits. | A heap of deadlines. Each append would arm a tail recovery timer that its commit cancels milliseconds later, and each of a dozen timeouts would need its own arming. A forgotten timer is a stuck timeline, while `is_settled` is one predicate, which the simulation checks after every sweep. |
| Record cache | One queue for the node, in which each replica links its entries backwards and can skip 256 at once. Eviction touches no replica. | A queue per replica, which cost an allocation and two more cache misses per append. |
| Acknowledgements | A later one overwrites the replica's earlier one in the same batch. | |
| Reports | Published once per sweep instead of once per tick. | A longer flush interval at the broker, which would break its 50 ms target. |
| Idle sessions | A consumer's session without a reply for 5 s gets one heartbeat a second instead of ten, and the heartbeat says so. | A rule that both ends apply silently. A consumer that reads late would count the idle time differently, and replace healthy sources. |

An idle session makes the replacement of a failed source up to 1 s later. Delivery does not wait for that, because the
second source sends a copy.

## Measurements

All ran on one 8-vCPU machine whose speed varies by up to 10% between runs. "Before" is `07f073b`. The last column includes the
framed transport, the second stream copy, admission control and changes to the store, so only the middle one shows a change by itself.

| Measure | Before | Table, cache and acknowledgements alone, one run | With everything up to `908b663` |
|---|---|---|---|
| `bench log`, 200 bytes over 6,667 timelines, thousand appends/s per core | 353, 343, 319, 345 | 485 | 562, 630, 542 |
| The same, thousand appends/s | 509, 483, 474, 484 | 643 | 519, 581, 518 |
| A fifth of the reference fleet, log node cores | 4.28 | 4.09 | 3.07, 2.92 |
| The same, first record on an idle timeline, p99 in ms | 127 | 112 | 57, 62 |
| A fifth of the idle fleet, log node cores | 0.57 | 0.51 | |

With only the framed transport added to the middle column, `bench log` reached 744,000 a second and 641,000 per core in one run. The
lower rate of the last column, at under one busy core, has not been explained. Admission control is the likely cause.

| Whole idle fleet on that machine, one run each | Log node cores | Page servers | Broker | Writers |
|---|---|---|---|---|
| Before | 2.95 | 2.15 | 0.23 | 0.16 |
| The table, the framed transport, and consumers without polls | 2.26 | 1.72 | 0.31 | 0.19 |
| Also idle sessions and reports per sweep | 1.91 | 1.04 | 0.27 | 0.18 |
| Also reading peers only at ticks while no request is outstanding | 1.60 | 0.94 | 0.29 | 0.18 |

## What remains

The targets of 1,000,000 appends a second per core, 3,000,000 per node and one core for an idle fleet are missed.

Functions of `core::log_node` are 15% of a log node's time in `bench log`, 12% in the fleet and 4% when idle. In `bench log` the rest is
mostly the kernel (27%), copies (12%) and the store's index. Several event loops per node were not built. An idle fleet's cost is
wake-ups: a 50 ms tick in every process, a message a second on each of 13,000 sessions, and the broker session, health reports and
probes on a log node's main thread, which has 39% of its time.

## Allocators and huge pages, again

A request cost 260 ns in the fleet's profile and a report, which arrives in table order, 54 ns. That suggested TLB misses, and a
first single run of a fifth of the fleet agreed: 2.53 log node cores with `glibc.malloc.hugetlb=1` against 2.78. The guess was wrong.
Two more alternating pairs gave 2.96 against 2.78, and 2.68 against 2.88. Three tenths of the fleet side by side settled it:

| Variant | Log node cores | Page server cores |
|---|---|---|
| glibc | 1.16, 1.18, 1.16 | 0.44, 0.46, 0.45 |
| `hugetlb=1` | 1.14, 1.18, 1.15 | 0.42, 0.44, 0.44 |
| `hugetlb=1` and `arena_max=1` | 1.21, 1.21, 1.20 | 0.45, 0.46, 0.46 |

jemalloc gave 2.70, and 2.76 on huge pages, in one run each. None of these is worth restarting the process with an environment
variable, so [the allocator](allocator.md) stays as it is.
