# Uploading to a slow store

## Problem

A timeline had at most 8 uploads in flight, and a node 64 or 32 MiB. At 200 ms per request that carries 2.6 MB/s of 64 KiB
segments, so a writer at 8 MB/s broke P2 although no request failed. Nothing slowed the writer. The gauge for the alert
measured the time since the last progress, and stayed near zero.

## Concurrency

| Option | Outcome |
|---|---|
| Larger fixed limits | Rejected on paper: 32 MiB in flight on 1 MB/s takes 32 s, so every request times out. |
| More memory for 16 MiB segments | Rejected: a node in bulk already peaks at 318 of 320 MiB. |
| **A congestion window in bytes** | Doubles per round trip, up to what the measured rate moves in 70% of the timeout. |

The window's first rate estimate was the mean of the bytes in flight at an upload's start and end. Uploads finish in
bursts, which halves that estimate: 1 MiB segments at 2 s latency stayed at 1.5 MB/s. It is now the time integral. The
simulation also found that a single upload longer than half the target never earned a second one.

## Who is slowed

Two replicas commit without the holder, so the holder cannot slow a writer alone, and its peers cannot tell a slow store
from an outage. A rule on the oldest segment's age acts too late: after 5 s at ten times the store's rate, the backlog
takes 50 s. A limit per timeline ignores that timelines share a link. So the holder divides what it can store in 4 s
among its waiting timelines, max-min fair, and sends that one number in its heartbeats. It sends none while uploads fail.

A hard limit would stop commits until the backlog of an outage is gone. Above the limit, a timeline therefore appends
half of what is stored. Segments are stored oldest first, so these appends delay no earlier one.

The first rate came only from the ages of the uploads in flight, which overestimates while the window grows. With a 5 s
queue, `store-bandwidth` then had a lag of 20.8 s and moved a lease. With the measured rate as a bound and 4 s, it had
10.9 s and moved none. These two changes were not measured separately.

That result was marginal: the backlog from before the limit takes 10 to 13 s. In a later run a peer's probe suspended the
lease, which emptied the queue and lifted the limit, and 1.38 times the data was sent. A saturated holder now gets 1.5
times the stall timeout, and its limit outlasts an empty queue. Three runs then had 13.1 to 13.3 s, and moved no lease.

## Results

Single runs of development builds on a busy machine.

| Store and load | Before | After |
|---|---|---|
| 200 ms, 6.5 MB/s in 64 KiB segments | Lag 6.7 s after 12 s, and growing | 0.3 s, nobody slowed |
| 200 ms, 8 MB/s | Lag 20 s after 30 s, one lease moved | 0.3 s, none moved |
| 1 MB/s per node, 6.5 MB/s offered | Lag 16 s after 20 s, and growing | 13.3 s |
| 1 s, 100 MiB/s offered in 16 MiB segments | Lag 10 s after 15 s, and growing | 6.3 s, at 34 MiB/s |

Rows 1 and 2 were measured before uploads waited for a witnessed mark, and had 0.6 s with it. While every upload waited for
a new mark, which takes three requests, row 4 carried only 12.6 MiB/s: an upload keeps its share of the window until it counts.

## Seeds that still miss 30 s

At `612824e`, 10 of the 102,000 random seeds from 100,000 fail, and none loses or alters a byte. All ten draw a slow store.

| Seeds | Store | Failure |
|---|---|---|
| 124327, 142967 | 200 ms, two segments a second | The backlog is still draining at that rate 30 s after the last fault. |
| 150343, 153135 | The same | P2, beside 5 and 33 replica moves |
| 132671, 155031, 170935, 179023 | 2 s, two segments a second | P2, beside 9 to 30 moves |
| 119335, 192639 | 2 s, 2,000 segments a second | P2, beside no move and 8 moves |

Only the first two were traced. In an earlier seed of the last kind, a holder in a crash loop kept its lease for 16 s while
moves replaced the candidates, and each new holder then began with one upload. Untried: ranking a leaving member last among the
candidates, and a shorter timeout for a holder that has restarted.
