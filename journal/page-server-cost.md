# The cost of a page server's event loop

## Problem

One thread applied the log, served gRPC and talked to the broker. At the reference load, 15% of it was in the allocator, mostly
in `_int_malloc`. Call stacks showed that socket buffers and batch vectors paid more of that than page changes did. The probable
cause is the heap that changes left: buffers of every size, freed by the thousand at each checkpoint.

## Changes

Three builds ran side by side for 62 s, each as 3 log nodes and 2 page servers with the reference load per page server. This is one
round, at a load average of 120 on 32 cores. The first build also lacks a quarter of an hour of unrelated commits.

| Build | Event loop, cores | Allocator's share of it | Both servers, cores | Read p99 ms |
|---|---|---|---|---|
| `7bac23b` | 0.158 | 15% | 0.343 | 39 |
| Pooled buffers of 1 KiB, sorted into pages from 64 KiB; a prefetch pass in the applied log | 0.138 | 10% | 0.302 | 33 |
| **That, with gRPC on its own thread** | 0.100 | 8% | 0.300 | 28 |

Two rounds at four times the load overloaded the writers of every build, so their totals mean nothing. The allocator's share fell
from 19% to 10% in both.

The thread adds two wake-ups to each read. It was not measured with the whole fleet on one machine.

## What remains

- 0.15 cores a server is 7.5 for the fleet, against 1.5 in a model with no pages, followers or checkpoints.
- Before these changes, the event loop spent 13% receiving from sockets, 11% in the consumer, 9% in the checker's applied log,
  9% applying with its prefetch, and 4% measuring lags.
- The broker session stays on the event loop. Its handling was 2.4%, and does not grow with the append rate.
- Socket reads and each batch's vectors still allocate.
- A log of patches with no sorting was rejected on paper. It allocates nothing, but a hot page's memory and read time are unbounded.
