# Log nodes read trimmed log ahead, and restores prefetch in the background

## Problem

A stream read 1 MiB per store request, one at a time: 26 MiB/s on a store with 25 ms at the median and 200 ms at p99.
`timeline read` had eight such requests in flight, and each `restore_command` loaded the catalog and then one segment.

## Streams and range reads

Several reads per stream would need reordering and more credit, and would not help `timeline read`. `ReadAhead` sits below
both: it recognizes adjacent reads of a timeline, and needs no protocol change, so older clients use it too.

Five reads of 512 MiB per row, at a load average of 72 to 87 on 32 cores. `timeline read` includes loading the catalog.

| Window, MiB | Requests per window | Stream, MiB/s | `timeline read`, MiB/s | Node's peak, MiB |
|---|---|---|---|---|
| 32 | 8 | 252 to 311 | 192 to 270 | 91 |
| 64 | 64 | 213 to 272 | 192 to 248 | 125 |
| 64 | 16 | 259 to 381 | 262 to 293 | 127 |
| **64** | **8** | 307 to 388 | 237 to 286 | 128 |

Bytes leave in order, so a window takes as long as its slowest request, and more requests are slower. A window of 2, 4 or 16
times the bytes read so far made no difference beyond the noise. A model of the latency distribution predicts 500 MiB/s on idle
cores, which was not measured, and a quarter more with hedging, which was not built.

## Restores

64 runs of `restore-wal` for 1 GiB, without replay. The rows were not alternated, and the load average was 110 to 205.

| Design | `--store`, MiB/s | `--nodes`, MiB/s |
|---|---|---|
| The command fetches the next 256 MiB before it returns (`035dcdd`) | 93, 105, 112 | 132, 207 |
| **A background process stays 256 MiB ahead** | 144, 165, 214, 255 | 126, 156, 178, 281 |

A batch cannot overlap with replay, and pays for the catalog and for fresh buffers each time. Neither design reached the target
of 300 MiB/s under that load. Starting the command for a prefetched segment took about 30 of the 53 ms that the target allows. In the
runs of the second row, streams reached 180 to 382 MiB/s and `timeline read` 144 to 371.

A standby also polls its incomplete segment. With a checksum of the committed prefix and a hard link to the server's own file,
ten idle polls write 20 KB instead of 168 MB.

A real recovery of 1 GiB with replay, and `timeline read` with its start-up, stayed below 300 MiB/s in most runs. All processes, the store included,
shared four cores of a machine with a load average of 76 to 280. Runs beside a full-machine load reached 18 to 237 MiB/s, and are omitted.

| Reader | `--store`, MiB/s | `--nodes`, MiB/s |
|---|---|---|
| `timeline read` | 225, 265, 228, 249 | 268, 242 |
| PostgreSQL's recovery | 245, 261, 249 | 325, 282 |

With `--store`, the prefetching process received and wrote segments on one thread. With the requests on other threads, the same recovery reached
358, 325, 344 and 395 MiB/s, in alternation with 299, 327, 292 and 262, at a load average of 61 to 73. `timeline read` was not changed, and three
more runs gave 245 to 280 MiB/s. Its profile is flat, and the log node spends over 3 s of processor time on each GiB.

## Hedged blocks

A block that outlasts the 90th percentile of recent ones is requested again, with the `HedgePolicy` of other reads. At most two hedges run at once,
which bounds their memory to 16 MiB outside the budget. Cancelling and repeating the request would need no memory, but on a store with uniform
latency it would double the time of a tenth of the blocks.

`timeline read` of 1 GiB through the nodes to `/dev/null`, with its start-up. All processes shared four cores, and the nodes restarted with each build in turn.

| Build | MiB/s, first round | Second round | Node's peak, MiB |
|---|---|---|---|
| Before | 317, 325, 362 | 513, 416, 374 | 128, 122 |
| **Hedged** | 448, 485, 484 | 416, 449, 501 | 127, 130 |

The median rose from 368 to 467 MiB/s. This host was faster than the one above, and met the target of 300 without the change too.
