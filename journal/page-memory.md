# A page server's memory limit

## Problem

Twenty databases wrote 40 MiB/s while the store refused requests for 20 s. A server took 940 MiB, where `memory_limit`, a
`cache_size` of 128 MiB and 64 MiB make 704. Each pending checkpoint held a part of 8 MiB that nothing counted.

A timeline paused once it held more than remained free. Twenty busy ones left a twenty-first of the limit, which the quiet ones soon
filled. The same rule stopped a followed timeline at a quarter of the limit, so an owner's freeze at 30 MiB/s stalled it for 3.2 s.

## Resident size

One run each, on a busy machine.

| Change | Peak MiB |
|---|---|
| A quarter of `memory_limit` is a budget for all transfers, and deltas no longer double their capacity | 767 |
| That, with one glibc arena | 719 |
| That, with allocations from 256 KiB mapped separately | 661 |
| **That, with allocations from 1 MiB mapped separately** | 678, and 695 with the [buffer pool](page-server-cost.md) |

glibc raises its threshold for `mmap` to the size of a freed buffer, and each thread's arena then keeps its own peak. A fixed
threshold costs page faults for each part. 1 MiB keeps most socket buffers on the heap.

## Which timelines pause

None pauses until five sixths of the memory for changes is used. A timeline may then hold 1/64 of what is free, or an equal share
of that sixth, so the largest pause first. In the unit test, 7,600 quiet timelines run for at least 200 s without a checkpoint,
and for at least 40 s beside twenty databases that fill the rest in 8 s. Memory is finite, so they do pause in the end.

Followed shards have half of the memory, and all of it from 1.25 s after the owner's last probe reply. The freeze at 30 MiB/s then
stalled delivery for 118 and 131 ms, at a load average over 100 with the load generator 71 and 51 ms late. A third run was starved
of processors, with the generator 2.8 s late, and stalled for 32 s. There is no figure from an idle machine.
