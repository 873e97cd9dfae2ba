# Rebuild and catch-up

[Slack](slack.md) has since replaced the window of 96 fetches.

## Rebuilding an empty disk

A node's 6,667 replicas should return at half or more of the limiting disk or link bandwidth, with commit p99 within
twice its usual value. [Earlier runs](independent-check.md) reached 22% to 32% of the link.

### Method and roofline

```sh
cargo run --release -p walbroker-harness --example rebuild_bench -- external --store s3://BUCKET --timeout 60s
```

Eleven log nodes ran on 4-core virtual machines, joined by user-space tunnels. Every timeline has a replica on node 1
and takes one append a second. At each prompt, node 1 was killed and started on an empty directory. The time runs from
the kill until every replica is verified. Commit p99 is compared with the 5 s before the kill.

Each byte crosses the link once and is written once, so the limit is the lower of the two rates. Plain TCP from the ten
peers received 508 to 575 MiB/s in six passes, and `dd oflag=direct` wrote 2,650 MiB/s. The fetch window of 32 MiB covers
that link for round trips up to 55 ms.

### The bottleneck

The rebuilt node's event loop was 30% to 50% busy with a flat profile, and the peers' disks were at most 7% busy with
reads. But the receive rate swung between 28 and 334 MiB/s, and two peers lost up to 0.9 core to other tenants. Each
timeline had a fixed donor, so the shared window filled with fetches for the slowest peer, and all ran at its rate.

| Option | MiB/s, one value per run | Kept |
|---|---|---|
| Fixed donors | 230, 259, 172 | |
| Fixed donors, fetching until 24 MiB are unsynced instead of 8 | 295, 189, 307 | No |
| The same with a window of 8 MiB | 199 | No |
| Fixed donors, a window of 128 MiB and 64 MiB unsynced | 250 | No |
| **Each fetch asks the peer with the fewest unanswered bytes** | 439 | Yes |
| The same with 24 MiB unsynced | 398 | No |
| The same with 24 MiB unsynced and a window of 16 MiB | 413 | No |

The first guess, that disk writes and fetches did not overlap, was wrong. After a failed fetch, a replica asks its
peers in turn as before, so it does not return to one that answers quickly and has nothing.

### Results

The rebuilt node ran the old and the new code alternately. The peers ran the new code.

| Case | Before, MiB/s | After, MiB/s | Worst share of the limit | Commit p99 before the kill / during, ms |
|---|---|---|---|---|
| 4.4 GiB | 221, 303, 274 | 446, 420, 449 | 73% of 575 | 8.5 / 11.8, 7.9 / 11.3, 8.0 / 10.8 |
| TLS, 1.7 GiB (`--replica-size 256KiB`) | 271, 238, 130 | 389, 385, 418 | 67% of 575 | 8.5 / 12.4, 8.0 / 12.6, 16.2 / 19.4 |
| All disks capped, 4.7 GiB | | 196, 196 | 96% of 205 | 9.0 / 12.0, 7.5 / 10.1 |

Most of each replica was written by one large append, so the peers read few, long extents. Logs that compaction has
not yet merged need more reads, and were not timed.

## A rack's return

### Problem

When 15 frozen log nodes returned in `rack-loss`, version 0.3.0 raised commit p99 to five times the calm value, and took 7 to 9 s to
catch up. Log nodes used nine more cores, with [a flat profile](read-stall.md#the-return-is-slow-and-the-freeze-is-not). The least
work is one announcement and one fetch for each of the 100,000 replicas.

### Processor time

Profiles of the whole fleet on a busy machine were useless: the fleet got 6 cores, and larger batches hid the added work. So one
thread ran the state machines of 90 log nodes, 10 writers and 50 consumers on a simulated clock, with 200,000 timelines and 100,000
appends a second. It has no encoding, sockets or disks. Counts are exact. Times are from one run each, and vary by about a fifth, so
each is given in calm seconds of the same processes in the same run.

| Cumulative change | Announcements | Refusals | Writers, first second | Returning nodes, added time | Catch-up |
|---|---|---|---|---|---|
| None | 304,000 | 404,000 | 3.3 | 21 | 6.1 s |
| New sessions wait for the admission, and expired ones are not read | 100,000 | 18,000 | 2.3 | 21 | 6.1 s |
| Closed sessions, new links and new generations visit only the affected replicas | 100,000 | 18,000 | 1.9 | 17 | 6.1 s |
| A window of 96 fetches instead of 24 | 100,000 | 0 | 2.6 | 13 | 1.8 s |

- A returning node has three generations in turn, and each session speaks for one. Writers announced every timeline on all three,
  and retried until the admission. A session that has had no response speaks for none, so it can wait through all of them. That also
  works for writers of 0.3.0, unlike the two alternatives that were considered: skipping an excluded node in the writer, and announcing
  a timeline only with its next append. Discarding expired input was not measured by itself.
- A lagging replica costs a visit in every sweep and a copy of every append. Slow catch-up was therefore also the more expensive one.
  Takeovers kept a window of 24, because 75 nodes run them at once: 200,000 fetches of about 17 µs each. That was [too slow](exclusion.md#a-busy-fleet).
- After an outage, links had reached their longest reconnection delay, and kept it when the returning node reopened its sessions. The
  first session now resets it. This is from reading the code, and was not timed.

### The disk

With all of that, real processes still reached a commit p99 of 660 to 690 ms in the worst tenth of a second, with or without the rack's
page servers. Log nodes added only 2 to 4 cores. But the donors read 1.2 GB in two seconds from the one disk, for 250 MB of log.

Each donor reads a fifth of the timelines of a sorted run, in order. The kernel takes that for a sequential scan and reads up to 8 MiB
ahead, and syncs wait behind it. A test without walbroker had 60 threads that sync 20 KiB every 8 ms, beside 45 that read every third
block of 75 files of 16 MiB. The machine was busy, and the calm p99 was mostly 7 to 25 ms. Each row has three runs.

| Reads | Sync p99, ms | Duration, s |
|---|---|---|
| 256 KiB prefetch, kernel read-ahead (0.3.0) | 211, 198, 143 | 2.0, 1.9, 1.7 |
| 256 KiB prefetch, `FADV_RANDOM` | 38, 30, 30 | 1.9, 2.0, 1.8 |
| 128 KiB | 53, 34, 21 | 2.1, 2.4, 2.5 |
| **64 KiB** | 38, 28, 17 | 2.7, 3.0, 2.4 |
| 32 KiB | 24, 20, 86 | 3.2, 3.1, 10.3 |
| No prefetch | 13, 15, 16 | 3.5, 3.8, 3.9 |
| Direct reads | 17, 19, 10 | 3.7, 3.8, 3.2 |

The device serves about 28,000 reads or 650 MB a second, so on a shared disk it bounds catch-up at about 2 s. With a disk per node,
each donor reads 16 MB. That read-ahead caused the fleet's peak is inferred from this test.
