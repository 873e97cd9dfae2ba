# Page records, checkpoints and shard moves

All times are from a 32-core virtual machine that other work kept at a load average of 60 to 260. They are noisy, and
only counts and large differences mean much. Options without numbers were rejected by reasoning and not built.

## Framing

A failed writer can leave a committed part of a record, the next writer continues at that LSN, and users can append any
bytes.

| Option | Result |
|---|---|
| Length prefix and checksum, rescan after a failure | A torn header promises up to 8 KiB. A short acknowledged record after it waits until that much more is written, which may be never. |
| The same, accepting a valid record inside a pending one | Page data that contains a record is applied as one. |
| Checksum seeded with the LSN | Removes the accident but not a constructed case, and the encoder must know its LSN. |
| Classic byte stuffing | Correct, but a record's size depends on its content. |
| **Two-byte marker, escaped in place as a linked list** | Correct, always 17 bytes, and a SIMD search finds the markers. |

The first sketch ended a frame with its data. A frame that lacked only a last byte equal to the marker's first would then
be completed by the next record. The kind byte now comes last.

Decoding and applying 150,000 records of 200 bytes takes 49 to 65 ms in memory. The whole process replays a backlog at
1.33 to 1.46 million records per CPU second, start and checkpoints included (`cargo bench --bench page_server`).

## Checkpoint layout

Page images would need a read before each apply, and store 8 KiB for a 200-byte update. Sorted runs of deltas need
neither, at the price of up to one GET per run for an uncached read.

Compaction merges everything when the newer runs outweigh the oldest, and otherwise keeps at most 8 runs. Write
amplification over 10,000 equal checkpoints, from the size model in the policy's unit test:

| Live data, in checkpoints | 1 | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|---|
| Write amplification | 1.5 | 2.2 | 4.5 | 6.5 | 7.9 |

Starting a 30 MB checkpoint takes the event loop 18 to 24 µs with 250 timelines in the shard, and 1.6 to 1.8 ms with
12,500. Freeing its deltas takes 17 to 27 ms, so that happens in the background too.

Manifests are never deleted, and a listing of a million takes 1,000 sequential requests. An 8-way search by key takes 9
round trips. A claim loads the indexes before it creates its manifest: in the other order, a server that cannot read the
shard would fence one that can, and add a manifest at every retry.

## Compaction throughput

A merge made one request at a time, and a shard had one merge at a time. At 20 MiB/s on a database of 1 GiB, that left 177 runs and
6.8 GiB stored. Now a merge is planned from the [page lists](page-cache.md), each part is read, merged and stored by its own task, and
newer runs are merged beside a long merge. These changes were not measured separately.

One run each of 40 s of random page writes at 100 MiB/s on 1 GiB, with a 25 ms store, on an otherwise idle 32-core machine:

| Cache | Most runs | Most GiB stored | Written / read MiB/s |
|---|---|---|---|
| Default, which holds the database | 16 | 2.8 | 340 / 1 |
| 128 MiB | 27 | 4.2 | 230 / 200 |

The second row exceeds the 3.5 GiB that a merge in progress explains. A merge of 1 GiB took 10 s, in which another GiB arrived. The profile is flat:
96 MiB of buffers hold about eight parts, and each waits for the slowest of a dozen requests.

A merge now omits the pages of which a later run has an image. That shortens it, and its smaller output starts the next one earlier. These
runs had the 128 MiB cache, and 50 s of that load with all processes on four cores of a busy machine. They were not alternated.

| Change | Most runs | Most GiB stored | Read p99, s |
|---|---|---|---|
| A part keeps only its own size during its upload | 26 | 4.09 | 0.17 |
| **And overwritten pages are omitted** | 26 | 3.43 | 0.18 |
| The same, starved of processors | 20 | 3.39 | 3.8 |
| And a part reserves the larger of its input and output, with one built at a time; starved | 19 | 3.57 | 4.8 |

The last change showed no gain and was not kept. The margin is small, updates of partial pages gain nothing, and nothing slows a writer
whose compaction falls behind.

Checkpoints upload their parts concurrently too. A load of 2 GiB was readable 1.3 s after its last commit, against 7 to 20 s.

That held only while checkpoints were faster than the log. A paused stream leaves no unread input, so nothing slowed its writer. An owner with a paused
timeline now signals a backlog, until a checkpoint has been pending for 3 s, because an outage must slow nobody. The same load, alternating,
with all processes on four cores:

| Signal | Last commit, s | Readable after it, s |
|---|---|---|
| No | 12.7, 13.3, 10.8 | 4.6, 5.2, 4.9 |
| **Yes** | 15.8, 17.0, 15.7 | 0.2, 0.1, 1.0 |

## Reads

Uncached reads were the slowest case, and the allocator took about 30% of the profile of a replay with checkpoints. Two
changes were timed together, alternating with the old binary, three runs each. Each affects its own row.

| Change | Measure | Before | After |
|---|---|---|---|
| Bloom filter per block | GETs per read, empty cache | 2.7, 2.4, 3.6 | 2.6, 2.1, 2.2 |
| Merge into one block buffer | Million records per CPU second | 1.26, 1.37, 1.05 | 1.33, 1.40, 1.46 |

The ranges overlap, and latency showed no gain. The benchmark's pages are dense, which is the filter's worst case.

| `get_page`, one in flight, local S3 service | p50 | p99 |
|---|---|---|
| Cached | 133 to 139 µs | 294 to 455 µs |
| 40,000 updates since the checkpoint | 109 to 128 µs | 303 to 372 µs |
| Empty cache | 0.8 to 2 ms | 5 to 8 ms |

## Backpressure

An equal share of memory would give each of 4,000 timelines 128 KiB, and pause busy ones while most memory is free. A
timeline pauses instead when it holds more than remains free, so N busy ones stop at N / (N + 1) of the limit.
That left too little for quiet ones: see [the memory limit](page-memory.md).

## Shard moves

Broker reports cannot show that a server is dead, since a missing report means unknown. A majority of page servers is
not enough either: the survivor of two could never take over. A server without that majority therefore probes the log
nodes, and acts if it reaches most of them.

The runs used `scenarios/reference-fleet.toml` scaled to 3 page servers, 12 log nodes and 12,000 timelines. None had a
violation. With one server paused, the worst stall was 5.4 s (one run). Worst stall in ms while each server in turn is
restarted with SIGTERM:

| The previous owner stops | Delivery p99 outside faults 33 to 175 ms | 6 to 19 ms |
|---|---|---|
| When it sees the claim | 465, 444, 297 | |
| **At its first fenced stream, or 500 ms after the claim** | 524, 872, 301 | 123, 98, 190 |
| One timeline at a time | | 156, 210, 161 |

The event logs showed the previous owner stopping up to 250 ms before its successor's last stream began, so both
refinements were expected to help. Neither showed a gain above the noise. The second stays, because the time that log nodes need
to read the assignment grows with store latency, which a local store hides. The third added state and was dropped.

With 50 page servers on a starved machine, servers missed five probes without failing. Each lost its shards, answered
again and took them back, and the moves starved others: 671 planned moves in 100 s, at a rising rate. Repeated false
suspicions now lengthen the timeout and suspend rebalancing. A unit test shows the moves ending; the fleet run was not
repeated. The price is a takeover of up to 40 s if a server really fails meanwhile.

## CPU at the reference rate

A server with 4,000 timelines and 6,000 records a second used 0.13 to 0.17 core with the applied log on, and up to 0.21
in the runs with restarts. The aim was well under 0.1. The profile is flat: a third kernel, about 7% applying, 10 to 13%
background threads, and no user function above 4%. These runs had no pacing of the event loop's turns.
