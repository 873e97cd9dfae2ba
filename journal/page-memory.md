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

That margin was luck: later runs reached 744 MiB. `mallinfo2` showed at most 500 MiB in use in one of the starved runs below, and up to 280 MiB free. The event loop's arena
keeps the peak of the changes, and each background thread's arena that of the cache and of the store's responses below 1 MiB. A server
now reads its resident size every 50 ms, and calls `malloc_trim` while it exceeds `memory_limit` plus `cache_size`. A periodic call, as on
a log node, would lock the event loop's arena and cause page faults on servers that have memory to spare.

The runs had default settings and a busy machine, and the last two on the left alternated with those on the right. Two more runs without
the release peaked at 618 and 490 MiB, but were starved of processors. Each server read a `/proc/meminfo` with the stated size. No cgroup enforced it.

| Machine, MiB | Default cache, MiB | Stated need, MiB | Peak before, MiB | Peak with the release, MiB |
|---|---|---|---|---|
| 704 | 128 | 704 | 744, 736, 690, 734 | 654, 650, 659 |
| 2,048 | 368 | 944 | 904 | 891 |

## No default fits 704 MiB on a large machine

With the [machine-sized cache](page-cache.md), this load takes 1,211 MiB, which is within the stated need. Three designs that might keep it at 704
MiB were rejected on paper. The load writes each of its 640 MiB of pages about three times, and reads them uniformly. Serving repeatedly
written pages locally therefore takes 640 MiB on each server, before any change or buffer.

| Design | Why not |
|---|---|
| One budget, in which the cache yields to changes | It evicts pages during an outage, when a miss cannot be served. A budget of 704 MiB also holds less than these pages. |
| Admission on reuse | Nearly every page here is reused. |
| Growth only after read misses | Four fifths of the reads miss, so the cache grows unless a threshold is fitted to this load. A follower has no misses until the failover. |

Only a cache on a disk could meet both bounds. It would need a volume that a page server does not have, and was slower in
[the comparison](page-cache.md). With `cache_size` set to 128 MiB, this load peaked at 668 MiB in one run.

## Which timelines pause

None pauses until five sixths of the memory for changes is used. A timeline may then hold 1/64 of what is free, or an equal share
of that sixth, so the largest pause first. But paused timelines kept their memory: beside twenty databases that fill it in 8 s, the
unit test's 7,600 quiet timelines were assured only 40 s.

| Option | Result |
|---|---|
| A larger reserve | A follower needs most of the memory for one database while its owner is frozen. Not built. |
| Pause the busy ones early once checkpoints fail | A store that hangs is recognized only after seconds, in which they fill the memory. Not built. |
| Discard changes under the claim | The pending checkpoint holds them too, and a claim would apply bytes twice, against P3. Not built. |
| Discard once half of the reserve is used | It passed the unit test. But a timeline of 1 MiB pauses long before that, beside one of 320 MiB. |
| **Discard whenever a timeline of less than half the size is about to pause** | The quiet ones run for the test's 360 s, with or without the databases. Their own changes fill the memory in about 380 s. |

The log nodes retain every byte above the checkpoint, so discarding loses nothing. Giving up the claim cancels the pending checkpoint
whatever its outcome, and a follower may restart at a checkpoint. Both paths existed, so neither the protocol nor the checker changed.
The price is that a discarded timeline is readable only up to its checkpoint, and is streamed twice.

A review found that a slow store looks like a stall. Its claims succeed, the backlog refills the memory, and each checkpoint was cancelled
after 10 s again. With checkpoints of 12 s, a unit test's shard committed none for 166 s at a time, and 5 MB in 600 s. Each cancellation now doubles
the shard's timeout until a checkpoint covers the discarded changes: 27 MB, with at most 23 s between commits. Resetting it at any commit was
rejected on paper, because the small checkpoint right after a claim can lack that timeline. A third of the checkpoints are still cancelled.

One run had two servers, 7,600 quiet timelines, twenty databases at 6 MiB/s in all, and no store for 220 s. The servers gave up 20 of their
32 claims, and held 281 MiB of changes near the end. The quiet timelines' delivery p99 was 2.7 s, beside a commit p99 of 0.9 s: other work
starved the machine for the last minute. The databases' was 191 s. No byte or page was wrong or out of order. About 1,600 timelines paused on each
server, which matches those whose owner still had its claim: a follower keeps them within half of its memory. The old version was not run.

Followed shards have half of the memory, and all of it from 1.25 s after the owner's last probe reply. The freeze at 30 MiB/s then
stalled delivery for 118 and 131 ms, at a load average over 100 with the load generator 71 and 51 ms late. A third run was starved
of processors, with the generator 2.8 s late, and stalled for 32 s. There is no figure from an idle machine.
