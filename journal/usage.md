# Usage, tenant limits and rankings

## Problem

A host could bill only with one `timeline status` for each timeline, which takes 3 hours for 200,000. It needs each tenant's bytes in 5 s for a million timelines,
most of them asleep, and a count of appended bytes that never falls. The rejected options below were argued, and not built.

## Live timelines

| Option | Verdict |
|---|---|
| Sum the broker's reports | It has none of an idle timeline, and they are soft state. |
| A counter for each tenant on each node | Three replicas count each byte, and a move or a lost disk changes the sum. |
| Each node sums the timelines whose first member it is | One replica can lag, and its commit LSN falls in a crash. |
| The reader's `CommitBound` | It needs each replica's whole state and history, three million times. |
| **One log node asks all for four LSNs of each replica, 16,384 timelines at a time** | Built. It keeps 8 bytes for each timeline, and the client loads no catalog. |

The census has the argument of `CommitBound` with less data: the ends of a verified quorum bound every earlier commit. Without the terms, it notices a truncated
tail by taking the bound again in each round.

The event loop's queries for retention run 8 per tick, which would have allowed 164,000 replicas a second. The census has its own channel, with one query of 1,024 at a time.
A million timelines then took 2.85, 2.56 and 2.68 s at optimization level 1, and the worst commit beside it was 6 ms, as without. No replica woke.

## Deleted timelines

| Option | Verdict |
|---|---|
| The deleter reads the end, and commits it | A census in between sees more. An offline deleter, or one of a timeline without a quorum, cannot read it. |
| The deleter seals first | A refused deletion would leave a sealed timeline. |
| Each census stores what it saw | A timeline that lives between two of them is free. |
| Replicas serve until the catalog has their end | A deleted timeline would accept appends for an unbounded time. |
| **Replicas stop at once, and keep only their disk's log until the catalog has their end** | Built. A restart loads the log and deletes it again, so the disk needs no new format. |

A deletion now costs a catalog entry for a second or two, and up to three reports. Their effect on the highest rate of deletions is unmeasured.

The first simulated test passed without the retained log, because its driver reported at the next tick and no crash fell in between. The driver now has the real interval,
and a second test crashes all replicas in it. The tests fail without the retained log, and without the bound.

## Limits

They are a map of the catalog, of which a log node keeps a hashed copy for the append path. The setting `tenant_rate_limit` stays, because fleets of 0.5.0 use it.

## Write rates

A rate in each registration would add to the one cache line that routing touches. The broker instead keeps the commit LSNs of its recent scans, and divides the difference.
Nothing is kept until somebody asks, so the first answer takes 2 s.

## Idle timelines on the live page

The page showed one as having a lease without a holder. It also kept idle timelines in its rankings, by accident: it queried each ranked timeline that lacked a report, which
made the nodes publish again. Its tests passed only while they ran within the 30 s of `hibernation_delay`. Running about 350 end-to-end tests with a delay of 300 ms found
three more with that assumption.
