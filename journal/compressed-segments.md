# Compressed segments

## Problem

History is the largest cost of a fleet: the reference fleet stores 131 TB a month. A pgbench segment shrinks 10.8 times with `zstd -3`. The form had to keep
range reads, one content for each key, and the objects of earlier releases.

## Design

| Question | Options | Choice |
|---|---|---|
| How a reader knows the form | A key suffix; a flag in the catalog; the object's size | The size. Two keys would let two contents exist, and every listing and sweep would need both. A flag would make incompressible segments pay too. A log cannot imitate the index, because its object has the full size. |
| What "one content" means | Equal objects, or an equal log | An equal log. zstd's output can change between versions, and nodes differ in settings. Checksums and digests describe the log, so the comparisons between nodes did not change. |
| Where the index is | Object metadata; a trailer; a leading skippable frame | The frame. The checksums take half of S3's 2 KiB of metadata, and a directory has none. A read from the start gets the index for free, and `zstd -d` skips it. |
| The unit | The whole segment, or a checksum block of 128 KiB | The block. It costs 9% of the ratio on pgbench (9.38 against 10.26), and nothing on random keys (2.28 against 2.23). |

A replica discards its bytes when the store returns their checksums, and the store verifies only the bytes that it received. A fault in the compressor would thus
have lost data on all three replicas. The uploader therefore decompresses and compares each frame. At zstd's speeds below, that adds about a third to the compression.

I had not expected that a range beyond a compressed object's end counted as a failure of the store, in the retry budget and in health. It is now an answer.

## Levels

`zstd -b -B131072` on one segment of each load, on one core of a loaded machine:

| Level | pgbench: ratio, MB/s | Random keys: ratio, MB/s |
|---|---|---|
| 1 | 9.38, 602 | 2.28, 274 |
| 3 | 10.36, 641 | 2.23, 144 |
| 6 | 10.96, 143 | 2.23, 102 |

Level 3 stores 9% less of pgbench at the same speed, but takes twice as long on the less compressible log, which is the one that costs space and time. I chose level 1.

## Both forms

The figures are in [Performance](../docs/performance.md#compressed-segments). They come from `examples/segment_bench.rs`, with the product's crates at optimization level 1
and zstd at 2, on a loaded machine at real-time priority.

Compression is the default. It stores 2.3 to 35 times less, and a node of the region uploads 17 MB/s, which at 63 to 71 ms a segment is 0.07 cores at worst. Incompressible log
pays 0.3 to 0.6 ms for each MiB, and is stored as before. Reads pay for it: the first one in the middle of a timeline takes three round trips instead of one, and a scan that
waits for latency is 15 to 30% slower, because each segment's index takes a round trip.

Not tried: reading the index first always, which would make that first read two round trips, but also that of every uncompressed segment; loading the next segment's index
ahead; compressing partial segments and page runs.
