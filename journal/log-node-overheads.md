# Page faults, growing buffers and repeated work on a log node

## Problem

The slice's three log nodes take 2.9 cores against a target of 1.8, and the reference fleet's 13.8 against 9. **Both are still missed.** The changes here
save about 9% in the slice and nothing measurable in the fleet.

All figures are thousandths of a core for one node, from a machine whose 32 cores had a load average of 100 to 300. The slice ran on tmpfs with 10,000 sleeping timelines and no fault.
Under that load the loops mostly paused between iterations, so these runs say nothing about commit latency.

## Where the time goes

The slice at 0.6.0, in one run with 1,040 in all. The limit is [the roofline](log-node-capacity.md#roofline-of-the-slice) of 530.

| Thread | Total | Largest parts |
|---|---|---|
| Event loop | 520 | Requests 133, sending 94, receiving 92, inline writes 37, syncs 30, reports 27, ticks 16 |
| Main | 200 | Commit times 26, the broker's messages 23, digests 18, the store's GET requests 13 |
| Checkpoints, the log writer and merges | 200 | Copies, and the cache misses of the append buffer |
| Reads and uploads | 80 | MD5 23, zstd about 15, page faults |
| Digests; releasing memory | 28; 15 | |

Across the threads, copies took 139, `realloc` with its copies 43, and 10,000 page faults a second 41. The loop's parts are from a second run with call graphs.

## Each change

One fleet had a node of the old build between two of the new, all without link-time optimization. The cells are the samples under each change's functions, and overlap.

| Change | Part | Old | New | Kept |
|---|---|---|---|---|
| [A large process keeps its free pages](allocator.md#a-large-process-keeps-its-free-pages) | Page faults and `madvise` | 52 | 16, 11 | Yes |
| Responses and batches reuse their vectors. Reports, TLS input and compressed segments get their final size at once | `realloc` | 36 | 18, 15 | Yes |
| A peer's report that raises no position of a quiescent replica loads five fields, and not the whole replica | Reports on the loop | 20.5 | 14.7, 14.7 | Yes |
| One commit sample for each replica and tick, in `ef4eb067` | Commit times, on both threads | 30 | 35, 30 | No |
| **All** | The process | 828 | 780, 733 | |

Nodes of one build differ by up to 5% in such a run. Merging samples gained nothing, presumably because only a series' first sample in a tick misses the cache.

## Streams that wait for credit

In the region, surviving nodes got slower after a zone's return, and `RecordCache::find_entry` led their loops. Every append, sync and credit message searched the cache for the
position of each stream that waited for credit, at one cache miss for each append by which it lagged. So a slow page server made its log nodes slow. A stream whose range lacks credit even without the cached bytes now skips the search.

`cargo bench -p walbroker-log-node-core --bench appends -- --record-bytes 500 --stall-millis 700 --seconds 6`, in the test profile, with both variants side by side. Cells are ns for each append, in three rounds.

| Variant | Requests | Writes | Total |
|---|---|---|---|
| Before | 2,180, 2,352, 2,252 | 323, 371, 314 | 3,045, 3,289, 3,197 |
| **No search without credit** | 1,566, 1,285, 1,333 | 177, 156, 155 | 2,232, 1,877, 1,948 |

The untouched phases were also 10% to 40% faster in the second row, so part of the gain is a warmer cache or noise. Without stalls, the variants did not differ beyond that noise.
Each credit message still visits every waiting stream, also after its credit is spent: see [an attempt to fix that](bug-credit-visits-every-stream.md).

## The reference fleet

A third of it: 30 log nodes and 18 page servers. With 15 nodes on each build, a node took 160 before and after in one run, and 196 and 194 in another. Reports fell from 7.1 to 4.6, and `realloc` from 6.3 to 4.7.
These nodes are too small to keep free pages.

| A node's part, of 193 | Cost | Paid for each |
|---|---|---|
| Sending, with the receiver's loopback processing | 33 | Session and iteration |
| Requests | 24 | Append |
| The synced write | 14 | Iteration |
| Receiving; waiting and polling | 12; 11 | Session and iteration; iteration |
| Reports, on both threads | 17 | Active timeline and second |
| The rest of the main thread, in 210 wake-ups a second | 37 | Mostly segment and process |
| Releasing memory, 20 times a second | 5 | Process |

The pause of a rack adds nothing to the fleet's total, which was 8.4 to 9.2 cores when calm and 7.1 to 8.8 during it. Its return raised that to between 9.3 and 10.9 for 10 s: the page servers' checkpoints from 0.25 to 1.2 cores,
and the log nodes from 4.7 to 5.5. A whole fleet that nearly fills the machine has no room for that quarter. The third had a stall p99 of 19 ms with 0.6.0 and 23 ms with these changes, in one run each. The whole fleet was not run.

## Wrong guesses

- Huge pages for the heap, and a slower decay alone, each gained nothing: 983 and 1,011 against 976. The purges above the resident limit caused the faults.
- The first comparisons showed the new build 11% slower. It had been compiled incrementally, and ran from tmpfs. One and the same binary took 209 from tmpfs, 197 from a copy on ext4, and 190 from the file that all other processes ran.
  So cold code costs a node of the fleet about as much as any change here. Huge pages for the program's text were not tried.

## Not built

| Option | Why |
|---|---|
| Decrypting in place | It would save about 25, but rustls offers that only to a caller that implements the records and key updates itself. |
| Sending a standby's notices at most every few ms | The two sessions that presumably carry them had 22% of the slice's sends. It would save about 15, and add that delay to each failover's stall. |
| No write on the loop's thread | The time that it blocks there only lengthens the next batch, and from 256 KiB on the other thread writes. |

## What stands in the way

No part that remains is above 13% of a node. An append still loads its replica three times, for its bytes, its sync and its commit, and each iteration pays a system call for each session.
Reaching the targets needs fewer messages or longer pauses, and both cost latency.
