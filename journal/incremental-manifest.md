# The log store pays only for timelines that change

## Problem

A log node of the region has 667,000 timelines, of which 33,000 are active. Each checkpoint cloned the whole index and rewrote a manifest of all
timelines, about every 0.65 s. Each step of a merge, which writes one file, listed and sorted all ids and visited every timeline. So did the scrubber,
for each file. The index also kept a second copy of every replica's metadata.

## Options for the manifest

| Option | Verdict |
|---|---|
| Shards by id, of which only changed ones are rewritten | Rejected on paper. Active ids are uniform, so every shard changes. |
| A record with the whole state of each changed timeline | Rejected on paper. With 30 extents each, that is a quarter of the run's size, and more with later merges. |
| Metadata stored like log bytes, in runs, and a manifest written from memory | Rejected on paper. Merges, repair and erasure would all get a second kind of extent, which no peer can repair. |
| **Sorted sequences of changes, merged like runs** | Chosen. An entry has the timeline's suffix from its lowest changed LSN, and its metadata only if that changed. |

The latest entries stay in the manifest's own file until they reach 256 KiB. That gave the format gate for nothing: level 1 is the same code with no
limit, and a conversion when the file is written. It also spares a small store all parts.

A merge of parts reads only files and takes no lock. The scrubber reads the parts too, so that corruption is found while the node runs.

## A corrupt part

At first it emptied the node's disk, because the store keeps no checkpointed metadata.

| Option | Verdict |
|---|---|
| Metadata in the store's memory again | Rejected on paper: about 100 bytes for each idle replica. |
| Two copies of each part, or a parity block | Rejected on paper. The first doubles the manifest's writes, and the second does not survive a lost file. |
| **The node writes all metadata again** | Chosen. It has every replica or record in memory, and no format changes. |

The store lists its timelines, and the node rewrites 4,096 at each tick without waking any. Each then gets an entry with all its extents, and the first checkpoint after the
last one drops the parts that existed at the start. A restart within those seconds, or corruption that is first found at a start, still leaves the disk empty.

## The index

| Change | Why |
|---|---|
| Timelines in a slab, behind a table of 4-byte slots | A hash map reserves a whole entry for each empty bucket. |
| One extent inline, and extents of 24 bytes instead of 32 | An idle timeline needs no allocation. With a vector it took 120 bytes. |
| Each file lists the slots that have had an extent in it | 4 bytes an extent, and no copy, scrub or repair visits another timeline. A merge also keeps its position. |
| Changed timelines and truncations are in maps beside the index | They took 20 bytes of every timeline. |
| Lookups of a batch or step are prefetched in stages | The slab adds a dependent cache miss. `check_batch`, `relocate_extent` and `capture_timeline` fell from 13% of the benchmark's profile to about 6% with the prefetching. |
| The table of slots is built after the load | With that prefetching, a restart after 25 s fell from 881 to 478 ms. |

## Measurements

`cargo bench -p walbroker-log-store --bench region -- --directory /dev/shm --seconds 150`, one run each, without link-time optimization. Builds kept the
32 cores at a load average of 30 to 90, so the times are pessimistic. The cores include the generator's, about 0.08.

| | Before | This change alone | With [later merges](log-store-traffic.md) and the index's last changes |
|---|---|---|---|
| Bytes of memory for an idle timeline with one extent | 639 | 120 | 92 |
| Appends, of 49.2 MB/s offered | 32.7 | 49.2 | 49.2 |
| Cores | 1.26 | 0.67 | 0.39 |
| Peak MiB | 1,186 | 435 | 338 |
| Restart, ms | 6,856 | 1,160 | 1,245 |

A wrong guess: the resident size seemed to rise to 195 bytes a timeline with the inline extent. That was the merge thread's arena, which `malloc_trim` does not shorten.
