# Stalls when a rack returns to a saturated machine

## Problem

In `rack-loss` on 32 shared cores, delivery p99 stays below 35 ms while the rack is away, and reached 80 to 130 ms for 4 s after its return. No thread
was saturated. The machine was, and each thread got about an eighth of a core.

Until the rack's page servers have caught up, a third of the timelines have one server, so any gap in its event loop is a stall. Logging
each gap between two batches with the thread's run and wait times showed 10 to 20 ms of work and seven times that in the run queue. The work was several
commands in a row, of 2 to 5 ms each: adopting a checkpoint, restarting a shard's streams, freezing changes and measuring lags.

## Options

Other work shared the host, and the same fleet needed between 12 and 16 cores for its log nodes. A quarter fleet had 8 cores and its files on tmpfs.

| Option | Result | Kept |
|---|---|---|
| A batch between any two slow commands, no catalog lookup for each adopted timeline, one lag measurement for all probes within 400 ms, and 6 s instead of 3 s to resume after a pause | On a quarter, alternating: stall p99 60, 58, 50 ms before and 43, 50, 47 after. The maximum (103, 109, 83 and 114, 87, 102) and the read stall (87, 79, 62 and 59, 105, 69) did not change measurably. Commit p99 outside the faults rose from 35 to 58 ms, probably because the resumption now ends later. Not measured apart. | Yes |
| Lags find a timeline's shard in the replay instead of the catalog | The lookups took 0.69 cores at the return of a starved full fleet, and then 0.34 in another run. | Yes |
| No requested checkpoint before a server resumes, so that it streams the gap | At full size, four faults in one run: the worst p99 of 100 ms intervals was 112 and 130 ms without the request, and 53 and 95 with it. | No |
| A nice value of 10 for every background thread | On a quarter, six faults in one run: 154, 175 and 116 ms with it, and 50, 29 and 190 without. The last two were starved by other work. The loops probably wait for those threads' locks. | No |

One full-size run before the first row had a stall of 92 / 179 ms, a read stall of 141 ms and a catch-up of 5.0 s. One after it had 33 / 59 ms, 54 ms and 3.5 s, with a
calm stall of 16 ms and a commit ratio of 1.6. Changes to the log nodes lie between the two, and the host was less busy in the second.

## A log node's loop no longer waits for its disk

In `rolling-restart`, each rack's start stopped commits for 150 ms, probably because its nodes read their logs from the shared disk. The longest delays then
were 87 to 99 ms, just below the 100 ms after which a watchdog replaced a loop that was blocked in a small write. A standby thread now continues the
loop after 5 ms. It waits for a timer that the loop sets around each write, so no write wakes a thread.

The timer costs 1.4% of a log node: 0.180 cores on 10 nodes with it, and 0.177 on 14 of the same fleet without.
The gain is inferred, and not measured. Ten sync stalls of 200 ms on all three nodes of a small fleet on tmpfs did not reproduce the delay: the worst
stall was 10 and 22 ms before, and 11 and 47 ms after.

## What remains

- A resumed page server first applies its stale socket input, 93,000 chunks in 240 ms, and then discards it for a fresh checkpoint.
- Each of its 32 shards costs one more checkpoint, which takes about 30 ms with the cache updates on both servers.
- The allocator is an eighth of a page server's event loop.
