# The cache holds pages, and replay keeps them current

## Problem

Version 0.3.0 cached 128 MiB of checkpoint blocks. The reference load filled that in two minutes, and reads of just-written
pages then waited for the store: a read stall of 238 ms against a delivery stall of 38 ms. Page servers also moved up to
eight times the log's bytes to and from the store.

## Options

Each ran once for 400 s, on a twenty-fifth of `scenarios/reference-fleet.toml`: 3 log nodes, 2 page servers, 8,000 timelines,
about 230 page reads a second and a 25 ms store. Traffic is a multiple of the log's bytes, from second 150. Misses are GETs of one
block's size, from second 280. Other work kept the 32 cores at a load average of up to 500, so only large differences in latency count.

| Cache | Written | Read | Misses | Read p99 ms | Peak MiB | Disk MiB |
|---|---|---|---|---|---|---|
| Blocks, 128 MiB | 1.51 | 3.18 | 5,207 | 198 | 329 | |
| Blocks, sized from the machine | 1.44 | 2.46 | 1 | 43 | 535 | |
| Blocks, 128 MiB and 2 GiB of disk | 1.52 | 2.67 | 0 | 371 | 658 | 800 |
| **Pages, sized from the machine** | 1.49 | 0.01 | 0 | 45 | 427 | |

The block rows are `a183ce7`, which uses foyer. `b52ff66` removed it. Its disk was shared with the log nodes and with compilers,
so a dedicated one would be faster. It would still need a volume and two C libraries.

The first guess was that only the size was wrong. Size removes the misses, but not the traffic. A block belongs to a run, so the
follower downloads every checkpoint and every compaction. A merge of a large shard also replaces all of its hot blocks at once.

## Design

- **An entry is a page at an LSN**, which stays true forever. Both servers advance it from their own changes before a checkpoint
  frees them, on a background thread.
- **The run index lists each page with the LSN of its version**, in 16 bytes of memory. That tells whether an entry is current.
  Invalidating entries at each checkpoint was rejected on paper: it must order reads, fills, cancelled tasks and lagging followers,
  and any mistake returns a wrong page. With versions, a lost update costs one request.
- **The lists replace the Bloom filters.** They also mark page images, so a read stops at the newest one. Version 0.3.0 ignores
  them, and takes the empty filter to match every page.
- **Prefetching supplies what replay cannot**: a newly loaded shard, changes that a follower skipped, and pages that are read only
  from the owner. For those, a probe reply lists the last 256 cache hits. Tests cover each case, and none was timed.

A later run of the same load, starved of processors, had a total traffic of 1.50 times the log over its 400 s.

A cache below the live pages makes compaction read its inputs again. On paper that doubles the traffic, to three times the log.

In a run of 640 s, one of the two servers froze after ten minutes. The other read no block meanwhile, and the read stall was 69 ms at
p99 against a delivery stall of 76 ms, on a busy machine. The returning server prefetched 400 MiB in 9 s.

Updating the cache delays a checkpoint's event, so the manifest's verification can overtake it. If the claim then ends, the event is
lost, and the checker sees a trim without a checkpoint. A run on one busy core reproduced that: the store created the manifest at
31.98 s, the first replica trimmed at 32.48 s, the owner froze at 33 s, and the next claim recorded the position at 39.79 s. No trim
was early. The report first waited for the event in the shard's task, where no test could order the two. It now waits in `ShardTable`.
