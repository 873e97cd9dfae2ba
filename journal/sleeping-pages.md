# Page servers and sleeping timelines

## Problem

A page server had a stream, a broker registration and replay state for every timeline, 1.2 KiB in all. Each start and each shard move subscribed
to all of them. Every run listed every timeline of its shard, so a checkpoint of one page cost as much as one of all. A quarter of the process's time
was `find_position`: planning a merge looked up each timeline of each run, after every checkpoint. No manifest was ever deleted.

## Who is awake

| Option | Verdict |
|---|---|
| Keep a small stream for a sleeping timeline | It is still a table entry and a subscription at each start. |
| Ask the replicas at each read | A read would wake two replicas, and cost each a write. |
| **Only the view's position, and a notice from the log nodes** | Chosen. A never-written timeline costs nothing. |

Four cases have no notice, and each has a rule and a test:

- A follower without a session misses bytes that the owner then checkpoints. A read that has to wait wakes its timeline.
- A fallback to an older manifest lowers positions, but not what the replicas hold for durable. The reverted timelines wake, or all of them if the
  server has no earlier view. If it dies first, its successor wakes each at its first waiting read. That is why an expiry asks the owner for the position.
- A notice can precede the timeline's creation in the server's catalog. It is kept.
- A server that has heard no announcement looks caught up. A shard has no lag value in its first 200 ms, and unreachable log nodes count as lag.

My mistake: a claim's event first listed only the checkpointed timelines. The history checker then could not attribute what a follower had applied,
and reported a false checkpoint in a run whose shards moved. The event now also lists the awake ones.

## Sparse runs

A run has the timelines that changed, and the ids of deleted ones. A lookup asks up to eight runs, newest first. A separate position table was the
alternative, but it would need merges and fallbacks of its own. The old format is the special case of a run that hides all older positions, so both are one
code path, and merges with the oldest run still write it. Beside 30,000 sleeping timelines, a run of one position has under 100 bytes.

In memory, a row is 40 bytes in two columns, and a one-page list 28 in four arrays that the run shares.

`bench pages --rate 100KB --idle-timelines N`, one run each at a load average of 75 to 105 on 32 cores. Each idle timeline has one record. The bytes are the
difference to a run without idle timelines, and include the catalog.

| Build | N | Cache, MiB | Resident, MiB | Bytes each | Start, s |
|---|---|---|---|---|---|
| Before | 200,000 | 1 | 318 | 1,450 | 4.3 |
| Sleep and sparse runs | 200,000 | 1 | 94 | 273 | 2.3 |
| And the compact catalog | 400,000 | 16 | 120 | 197 | 2.6 |
| And decoding one timeline at a time | 400,000 | 16 | 112 | 176 | 2.1 |

Without idle timelines a start takes 1.7 to 1.9 s, mostly store requests of 25 ms. The target of 128 bytes is missed: I count 68 in the index, and the
rest is the catalog, up to 17 of cached pages, and what the heap keeps after a start. I had blamed the decoder's three allocations for each timeline, which were only 21.

A server now returns the free heap to the system once its shards are loaded, claimed and prefetched. With 400,000 idle timelines and a cache of 1 MiB, that took
each from 147 to 113 bytes, in one run each. With the cache of 16 MiB it is 149, so I had underestimated the cached pages by half. Narrower rows would save 8 more, and were not built.

A loaded shard still prefetches sleeping timelines' pages while `cache_size` has space. That memory is the cache's, and saves the first read a store request.

## Deleting manifests

A paused owner can create a deleted number again, and take that for a commit.

| Option | Verdict |
|---|---|
| Keep the manifests of claims | It fences owners at no cost, but not a paused claimant, has no bound, and breaks the search for the chain's end. |
| List after each commit | Exact, but trimming and starts would then need listings, which they survive today. |
| Delete by age | It relies on clocks, and a pause has no limit. |
| An object with the lowest number | A paused deleter can lower it. |
| **Anchors at multiples of 64, 4,096 and 262,144** | Chosen: three GETs beside each verification, and under 450 manifests. |

The search now probes multiples of powers of eight, of which the last in the chain always exists. A claim no longer trusts the listing before its
own PUT for later deletions, because it can pause between the two. My first cleanup paged through the listing, which a directory does not sort.

## A lost run after an expiry

A fallback drops all runs after the lost one, and the cleanup deletes them. With expired log they are the only copy, so one lost object would have
destroyed the pages of a whole shard. The server now refuses that fallback. This stops the shard's other timelines too, until the operator acts.
Rebuilding only those would need a manifest that says which timelines of a run count, and was not built.

At first the refusal showed only in the log, and kept the server from becoming ready. A shard with such an error now counts as damaged: health names it, and it counts neither against readiness
nor as a failed claim, which would move it from server to server. A read of it fails as unavailable, and not as a loss, because the other server may still have its pages.
A running owner had never noticed a loss after a run's verification. It now verifies a run again when a read, a prefetch or the periodic listing misses one of its parts.
