# Framed sessions, one loop thread, and batching by load

## Problem

The reference fleet used 16 cores on its log nodes, where a bare program with the same messages and syncs uses 5 to 6. A
fourteenth of the appends cost almost as much, so the cost was per batch. Longer intervals needed a setting, and
`TurnPacer` got them by sleeping inside async code between calls of `yield_now`. Each batch passed through an HTTP/2
connection task, a session task, the loop and the disk thread.

## Design

- **Frames instead of HTTP/2**, on the same port. The loop that owns a session reads and writes its socket.
- **A private poller.** The sockets are in an epoll instance of their own, which the runtime watches only while the loop
  is not batching. A pause is then an ordinary timer that no packet interrupts, in a node and in an embedding program alike.
- **The log node's loop has a thread** and makes small writes itself. [Another thread](rack-return.md) continues the loop if a
  write blocks, so that a node with a hung disk still drains and reports its health.
- **The interval follows three measurements**: processor use, message rate, and the time between one timeline's messages.

## Options

| Option | Outcome |
|---|---|
| Dense handles and columns per session | Not built. The state machines take timeline ids, so a handle would add a lookup at each end to save 12 bytes. With fixed rows, `write_items` is 0.4% of the loop's samples. |
| Negotiating by ALPN | Not built. It needs the TLS acceptor taken out of tonic, and plaintext needs a preface anyway. The preface costs one round trip. |
| Bridging gRPC sessions into frames | Not built. It takes three descriptors per session, and a slow reader could not be told why its session ended. |
| Pacing by message rate alone | Rejected. A node has the same rate on a shared machine and on its own, and one PostgreSQL has a high rate too. |
| Counting the process's own use in full | Removed. By the rule, a node alone on two cores would have paused although a core was idle. It now counts a quarter. |
| Writing inline only if syncs take under half of the pause | Removed. At full size the wall time of a sync includes waiting for a core, so the disk threads still used 1.9 cores and 26,000 context switches a second. |
| `glibc.malloc.tcache_count=2048` | No gain: 2.77 against 2.44 log node cores, one run each. `_int_malloc` stays the loop's largest symbol. |

## Measurements

A fifth of the reference fleet on 8 vCPUs, 25 s, default settings. The host was shared. Runs in which it took over 10 s of
processor time from the machine, or is suspected to have, are in parentheses. The versions were not alternated.

| Version | Log node cores | Page server cores | Writer cores | Commit p99, ms | Delivery p99, ms |
|---|---|---|---|---|---|
| Before, `196fa88` | 4.46, 4.38, 4.06 | 1.29, 1.23, 1.19 | 1.01, 1.04, 0.96 | 51, 101, 47 | 71, 184, 52 |
| This design alone, `0d7eaae` | 3.68, 3.68, 3.38, 3.40, (3.08) | 1.09, 1.05, 1.05, 1.08, (0.86) | 0.68, 0.72, 0.67, 0.69, (0.64) | 103, 68, 34, 31, (463) | 37, 35, 18, 15, (205) |
| With two stream copies, followers, and the work on replicas and writers | 2.44, (3.32) | 1.13, (1.28) | 0.33, (0.44) | 24, (72) | 9, (14) |

The transport, the thread and the longer interval landed together, so their separate gains were not measured. Publishing
reports every 100 ms lowered the main thread's wake-ups from 220 to 170 a second, and its processor time by less than the noise.

Full size on 32 vCPUs at `e06bafa`, 18 s, one run each:

| Program | Cores: log nodes / page servers / writers | Commit p99, ms | Delivery p99, ms |
|---|---|---|---|
| The bare program, 8 ms | 5.0 / 1.1 / 1.5 | 24 | 16 |
| `reference-fleet` | 14.3 / 4.3 / 2.9 | 38 | 15 |
| `light-load` | 5.3 / 1.9 / 0.7 | 26 | 9 |
| `triple-load` | 17.8 / 3.5 / 5.3 | 13,900: all cores were saturated, and appends failed | 1,180 |

pgbench, as the ratio of the median of three 4 or 5 s runs to that of `pg_receivewal`. Single runs vary by 20%.

| Version | 1 client | 8 clients |
|---|---|---|
| Before | 0.81 | 0.75 |
| Inline writes on disks that sync within 1 ms, two rounds | 0.88, 0.86 | 0.92, 0.78 |
| Inline writes on disks that sync within 3 ms | 0.88 | 0.81 |

That is short of 1.0, and the higher limit showed no gain. The log store's third wait, below, is a suspect that was not tested.

## Wrong guesses, and what remains

The guess was that removing HTTP/2 and the hops would bring the log nodes close to the bare program. It saved about a fifth.
At full size the loops took 8.7 cores, of which sockets are a small part. The rest is cache misses in the replicas, the log
store's index and the allocator. Two costs per wake-up remained at `e06bafa`:

- Each log write slept three times: for the data, for ext4's inode and for the flush. The bare program overwrites
  allocated blocks.
- The main threads took 3.0 cores, in a flat profile of cold code. A node with four uploads a second also wrote about five
  marks a second, each with a listing, a deletion and three witnesses. A witness's cancelled GET closed its connection, which
  is fixed. Fewer checks would make uploads wait, or widen the time in which a swapped store goes unnoticed.
