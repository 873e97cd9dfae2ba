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

## Seeds that missed 30 s

At `612824e`, 10 of 102,000 random seeds failed, all on a store that takes about two segments a second from each node. Eight broke
P2, most of them beside replica moves. Seeds from 2^31 on always draw the most faults and the least upload memory. The table
counts every eighth of them, which has a slow store and checks P2.

| Cause | Change | Seeds that fail |
|---|---|---|
| | Before | 8 of 1,000 |
| A move removed the holder. Its uploads in flight were repeated, after its grants had expired. | `UploadBarrier`: the move waits for them. | 2 of 1,000, and 29% fewer duplicate uploads |
| A holder in a crash loop or with a failing store kept the lease for 14 s, while no writer was slowed. Such a node also took leases. | A restart or a missing renewal counts after `lease_duration`. A failing holder skips a renewal. Unreliable and joining candidates come last. | 1 of 5,000 |
| Each joined replica presumed a grant to an unknown node, and refused renewals for 3 s. | `is_renewal`, and a quick repetition of a refused renewal | 1 of 6,000, for the next cause |
| A candidate's probe withdrew its own grant, whose expiry then justified the next probe. | The holder is judged by its requests. | Not measured by itself |

The first three causes have tests in `uploads::` that fail without the changes.

What did not work:

- A handover protocol, in which a removed holder released its lease and reported its last uploads. Together with a failure count in
  heartbeats it left about 4 of 10,000 similar seeds, but needed two messages and state that outlives the replica.
- Judging every holder by the age of the oldest segment. After an outage that age says nothing, and holders that were advancing lost their leases.
- Slowing writers whenever a segment is old was rejected on paper: one holder's fault would stop commits.

## Backlogs that exceeded the convergence limit

Two of 100,000 seeds needed over 30 s after their faults had ended, and [four changes to the lease](test-review.md#seeds-that-exceed-the-convergence-limit)
had not helped. Traces of the slowest seeds showed three causes, none of them in the lease. The third, a full disk, is in
[disk-pressure.md](disk-pressure.md#a-full-disk-beside-a-slow-store).

1. A fault left up to 60 segments for one link that carries two a second, while two other replicas were idle.
2. A move ended once the segments of its barrier were stored, and discarded the holder's later uploads. They were stored and
   cross-checked, but nobody learned of it. The next holder waited 3 s and repeated them from a small window.

A node that stores a segment without the lease now tells the replicas, in an optional field of the lease reply. Each answer to a
lease request repeats the list, so a lost message or a new holder needs no other mechanism. That alone settles the second cause, with
no state that outlives the replica. For the first, the holder's peers upload from the newest segment down.

| Option | Result |
|---|---|
| The holder assigns segments to its peers | Argued: a failed peer blocks the oldest segments until a timeout. |
| Peers upload upwards from the holder's limit | Argued: the holder skips what they have stored, and meets their uploads in flight in every round. |
| Peers assist whenever the backlog exceeds the limit | 0 of 3,000 stress seeds failed, instead of 3. But a slow holder was never late, and kept its lease beside fast peers. |
| Only after an outage or a lease move, or once the holder is late | 3 of 6,000 failed: one after a restart, two by the second cause. |
| **Also after a restart, with the announcement after a move** | 0 of 6,000, and the slowest took 25 s. Those two changes were not measured apart. |

Peers leave the holder 1.5 times its limit. With the limit itself, `moves_of_every_holder_delay_no_segment` had a duplicate. In the
simulation, the 200 segments of an outage take 49 s with no duplicate, and 107 s if the peers' uploads never finish. Under the most
faults on a slow store, duplicates rose from 19% to 22% of the uploads. A holder of 0.3.0 ignores the list, and repeats those segments.

| Seeds 0 to 99,999 | 20 s or more | 25 s or more | Over 30 s |
|---|---|---|---|
| Before, counting only the eighth with the slow store and all faults | 163 | 20 | 2 |
| With all three causes fixed | 34 | 2 | 0 |

The slowest now takes 26 s. The tail halves about every second, so a failure among some millions of seeds remains likely.

## A limit on an idle node

The sweep computed the limit after it had queued segments, and before it started them. With no upload in flight the limit was 0, and the
node reported `store_slow`. A segment that can start at once now sets no limit, and the finding needs a backlog above the limit.
