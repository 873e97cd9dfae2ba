# Retention

## Problem

The reference fleet adds 131 TB of history a month, and nothing ever left the store. Expiry had to be safe beside holds, consumers and returning
replicas, free its space within an hour, and cost in proportion to what expires. The region has 20 million timelines, of which 95% hibernate.

## The fact that permits a deletion

| Option | Verdict |
|---|---|
| A field of `TimelineSpec` | Rejected. A replica stores its spec, so each expiry would wake three replicas and write three disks. |
| A field of each replica's metadata | Rejected. A hold is in the catalog, and only one order of both decides their race. |
| **A table of the catalog** | Chosen. A replica looks it up only when a read, an upload or a comparison needs it. It costs about 60 bytes on every node for each timeline that has ever expired: 1.2 GB if all 20 million have. A column of the snapshot would take 3 bytes, and is open. |

The limits of an expiry are of two kinds. Uploaded and durable LSNs only rise, so any old report is a safe bound, and the author applies it. Holds, the
consumer's identity and the policy can fall, so the commit applies them again. The commit lowers an expiry instead of refusing it, which lets a
node put a thousand in one proposal. Branches belong in `find_catalog_limit`.

Three rules were not in the design on paper:

- **`page_durable_lsn` is not enough for a shard.** After a lost run, the page server falls back and replays from the log, while the replicas keep
  the higher value. An expiry now also asks the shard's owner for its current checkpoint. Loading the manifests on each log node would read the
  indexes of every shard.
- **A recovery does not take the maximum for a shard's timeline.** The restored checkpoint can lie below an expiry that the nodes remember, while the
  backup still has those segments. The maximum would have deleted the only way to rebuild the pages.
- **An expiry names its consumer.** One that was planned without a consumer could otherwise pass the first one's position.

The last stored segment stays, as designed. Without it an idle timeline would keep up to 16 MiB less, but `timeline repair` finds the end of a log in the store.

## Age

| Option | Verdict |
|---|---|
| The index of commit times ([lsn-for-a-time.md](lsn-for-a-time.md)) as a queue: the window that is `max_age` old lists what to expire | Rejected, although it needs no state per timeline. History from before the upgrade has no index, a lost window would keep log forever, and each distinct age needs its own cursor. |
| A scan of all timelines each hour | 20 million listings an hour, or $72,000 a month. |
| **The store's modification times, and a due time per timeline that has something to expire** | Chosen. A check is a binary search with one-byte reads, which cost a twelfth of a listing and work on stores that list in no order. A timeline leaves the schedule with its last expirable segment. |

A start, or a new policy of a cluster or a tenant, visits the node's own timelines once, in memory and in parts of 1,024.

Members need no election: each waits one check interval longer than the one before it, and then finds the work done. A failure detector would miss a
member that runs but cannot reach the store. The price is that all three search.

The present is the earlier of the store's clock and the node's, because one clock a year ahead would otherwise delete everything. The recording
S3 service stated no modification time, so a store without one expires nothing.

## Sweeps

The old collector took 100 due sweeps, ran four at a time in order, and waited for all before the next 100. One request that hung until its timeout
stopped the node's sweeps. A PUT of a node that had died was left to the hourly listing of the whole store, and so was a queue above 50,000 timelines.

| Option | Verdict |
|---|---|
| A queue in the catalog, which any node works off | Rejected. It doubles the commits of a deletion, and a cluster before `cluster upgrade` would need the old way too. |
| **Each member's own queue, as before, as a state machine** | Chosen. 32 sweeps run independently. There are 7 listings instead of 6: each member's first, two after 30 s, and two after the last possible PUT. A first version had 5, of which the last early one came after 10 s, and so left to the 16th minute what the old code had freed after 30 s. A second had 6, and delayed the third member's first sweep to 30 s. |

The run that left 955 timelines was not available, so we ran deletion churn with a killed node and store latency. Each cell is one run of a
development build on a machine at load 100, before and after this change.

| Store faults | Before | After |
|---|---|---|
| Latency, and PUTs that land 40 s late | 7 deleted timelines had a segment after 120 s | None, 12 s after the read-back began |
| Latency only | Read-back and sweeps took 26 s | 7 s |

The first row depends on timing: a dead node's PUT that lands more than 10 s after the deletion stays until the 16th minute. The old code swept until 30 s.

Expiries have their own queue file. Release 0.5.0 would read an entry of the old file as a deletion.

The listing of the whole store stays for what all three members miss. It now reads pages, also finds expired segments, and becomes rarer as the fleet
grows. A recovery asks for one at once, because a backup brings garbage back.

## What the tests found

| Found by | Finding | Rule |
|---|---|---|
| 4 of 650 seeds | A node whose cached catalog was older than its disk ignored that catalog, and uploaded segments that had expired in it | Any catalog's `archive_start_lsn` counts |
| An end-to-end test | A subscription below the start got the expired bytes from a replica's memory, and no error | A subscription checks its start against the client's catalog |
| Reading | A replica that had moved away could upload an expired segment, and was no member to sweep it | A node also sweeps each timeline to which it has a pending upload |

With these rules 8,400 seeds pass. We then removed one check at a time:

| Removed | Detected by |
|---|---|
| The limit by holds | 94 of 200 seeds |
| The catalog's check of the age | 43 of 200 seeds |
| The limit by the consumer | 22 of 200 seeds |
| Skipping the comparison of an expired segment | 17 of 200 seeds |
| Starting checks of the store at `archive_start_lsn` | 2 end-to-end tests |
| Resetting a shard's expiry in a recovery | 1 end-to-end test |
| Counting expired segments as uploaded | None of 200 seeds; 1 unit test since |
| The retry of a failed sweep, and the last sweep | None of 200 seeds; 1 unit test each |
| The store guard's exemption of expired segments | None of the 8 tests in `store_history::retention`; 1 unit test since |
