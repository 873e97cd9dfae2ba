# Verifying objects instead of stores

## The problem

Version 0.3.0 proved a shared store with [marks and witnesses](store-history.md). That had four faults:

- One listing that omitted the last mark looked like a restored bucket, and every node exited.
- Each check listed a prefix whose keys were deleted constantly. On a versioned bucket that listing scans every delete marker, and
  uploads waited for it.
- It failed open: without an answering witness, with a witness of an older version, and for writes that followed a confirmation.
- A check cost five requests, every 10 s on an idle node and at least every second on a busy one.

## The design

Another log node reads each segment, tail object and manifest from its own store, and compares length and checksum. Nothing else makes
an object count.

| Question | Options | Choice |
|---|---|---|
| The read | HEAD, or a GET of the last 8 bytes | GET. A HEAD's 404 has no error code, and only segments have their checksum in a header. |
| Who verifies | Any node | Nearly any. Two nodes that an operator restarts on a copy would verify each other, and a rolling change of `store` does just that. So one of the two must be *trusted*: its settings are unchanged, or it was verified. |
| After a move of the whole fleet | All verifiers; a majority; more than three quarters | The last. With all, one dead node blocks every upload. A majority lets four of five nodes abandon the fifth and its bucket. |
| What waits for a manifest | The claim and the commit, or only `page_durable_lsn` | Only the report. Otherwise a store fault of the log nodes would stop shard failover and fill the page servers' memory. |
| What waits for a segment | Its share of the upload window, or only `uploaded_lsn` | Only the position. The memory is free after the PUT. |
| A verifier of 0.3.0 | Counts as success, or as no answer | No answer. The first upgraded node loses its leases to its peers until a second one is upgraded. |

## The write counter

A restored bucket is noticed by a counter that each node overwrites once a minute, after it has read the previous value. With one key, a
PUT that lands late looks like a restore. Ignoring regressions for the 15 minutes in which a PUT can land would blind a process after each
start, because it cannot know what its predecessor sent. The counter therefore rotates over 128 keys, and a late PUT hits a key that is
no longer current. A log node also writes it when it stops, so that it refuses a copy from before its stop.

A minute is too long for a page server: in a restored bucket its next compaction would delete runs that the restored chain needs. It
reads its previous manifest before it writes the next one or deletes a run.

A process that has passed one check never exits on a store's answer. It suspends writes, deletions and trimming, and resumes when a check
passes.

## Half-open connections

After a firewall failover every pooled connection dropped its packets, and each timeout closed only one of them. Now the first timeout
replaces the pools. A shorter idle timeout was rejected on paper: the connections of a busy node are never idle.

## Store requests

A tenth of the reference fleet (9 log nodes, 5 page servers), one run each from start to read-back. Both ran at once on an overloaded
machine and missed deadlines, so only the counts mean anything.

| Requests of the nodes | 0.3.0 | `6f12421` |
|---|---|---|
| Marks; write counters | 7,758 | 116 |
| Segment PUTs | 2,386 | 2,700 |
| Segment GETs, which now include one verification each | 2,366 | 5,490 |
| Manifest PUTs; GETs; listings | 439; 378; 0 | 801; 3,173; 1,050 |
| Listings of prefixes with deletions | 1,863 | 251 |
| All | 15,486 | 15,938 |

Proving the store fell from 3.3 requests per segment to about one, plus two per manifest. The total did not fall, because manifests
now take six times the requests. Verification explains at most 1,600 of those, and the rest came with other changes.

## What remains

- Three running nodes on one copy still verify each other, and so do two that reach at most one other log node. In a fleet of three,
  the two are the majority, and the third is suspended. A catalog batch still needs only one other node.
- The first upgraded log node has no verifier. In a three-node upgrade its segments waited 14 s for a peer, and it cannot offload tails.
- Restoring a backup that is less than a minute old can go unnoticed by a given node. `store verify` finds the missing objects.

## A moved fleet

A round first asked one verifier at a time. With 89 untrusted verifiers that answer in 150 ms, it timed out before three quarters
had answered, so no node ever became trusted. Each insufficient match now starts two further calls.

## Two nodes on one copy

With one verifier, two running nodes whose store name led to the same copy confirmed each other. In the simulation, replicas then
trimmed segments that only the copy had. A node also keeps its last verifier, so its own check did not notice.

| Option | Verdict |
|---|---|
| Rotate the verifier | Argued: it notices sooner, but the first object is still lost. |
| A second verifier for only the latest object | Argued: pooled connections can reach both stores at once. |
| Always two verifiers | Argued: P2 must hold with only two live nodes. |
| **Two, unless one and the writer are a majority of those that answer** | Built. Each object costs one more call and one more GET of 8 bytes. The cost in CPU was not measured. |

Verifiers in other racks come first, because a wrong name is often shared by a rack. The wait for a second verifier is skipped for
10 s if all others have failed or timed out, which `HedgePolicy` records. A fleet of three still asks one.

With two of five real nodes redirected and ten segments, `uploaded_lsn` covered segments that the original lacked in three of six runs
before, and in none of six after.
