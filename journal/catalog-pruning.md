# Deleting old catalog batches

## Problem

Batches were never deleted: 864,000 objects a day at ten versions a second. Three things rested on that.

- The first missing key was the end of the chain.
- A conditional create proved that its author had the latest version. A committer that was paused before its PUT would create a deleted key again, and succeed.
  A rack that was paused with it would read that batch, and verify it.
- A disk's catalog position was compared with the batch of that version, to recognize a restored bucket.

## Options

Only the last was built. The others were argued.

| Option | Verdict |
|---|---|
| Delete after a delay, and let a process check its own clock | A paused virtual machine's clocks can stand still. |
| Delete only what every node has reported | A dead node blocks it, and a restored disk or an offline client has never reported. |
| Delete in order, and check afterwards that the predecessor still exists | Positive evidence, but a repeated PUT of the paused rack can create that predecessor again too. |
| One overwritten object with the first retained version | A paused deleter lowers it again. |
| **A permanent record that closes each epoch of 16,384 versions** | Built. It only ever appears, so no late write undoes it. |

The record lists the epoch's batch ids, so a position of any age is still compared exactly. That is 18 bytes a version, or 16 MB a day at ten versions
a second, and is the part that stays unbounded. "Open" is a 404, so an answer that no peer verifies takes two.

## Keeping the check out of the commit's latency

The check must start after the batch has existed. Done after every read, it would add a fourth store request to each commit. But a batch that a peer has
announced existed before the read, so its check runs beside the GET, and the reader compares the id. The author checks nothing: it needs a verifier, who has.
Polls that find a batch, lost races, registrations and offline clients check afterwards.

## Simulation

`pruning` in the catalog's simulation keeps 0 to 20 versions, and pauses and cuts off a group that is large enough to verify its own batches.

| Removed check | Failed seeds of 400 |
|---|---|
| Beside an announced read | 130 |
| After any other read | 319 |
| After a lost race or a read-back | 325 |

It found one mistake: a confirmation counted the 404 of a deleted batch, then skipped to a snapshot, and needed only one more 404. Reading the failures showed a second:
the announced id covered the earlier batches of the same read, although nothing had compared their links yet.

## Snapshots

The whole chain used to replace any damaged snapshot, and any that was deleted while a backup copied the bucket. The first snapshot of each open epoch now stays for that.

## In real processes

`store_history::pruning` extends a running cluster's chain to the trigger. One log node is dead and one page server paused throughout, the committer is killed once the epoch is closed, a deleted key is created
again, and a backup from the middle of the deletion is recovered. It passed on the unchanged code. The first version wrote all 147,456 files, and took 79 s on tmpfs and over five minutes on a busy disk, so it
now omits the retained epochs. Writing it and simulating the fixes showed three faults:

| Fault | Change |
|---|---|
| A node that was away for just under eight epochs read every batch: ten minutes by calculation, against seconds for one that was away longer | Beyond 4,096 versions it loads the snapshot |
| A node applied that snapshot without a cross-check | The snapshot is pending, like folded batches |
| A confirmation counted the 404 of a deleted batch, then received later batches from a peer, and needed only one false 404 (seed 347, once the draws had shifted) | Every counted 404 is followed by a check of its epoch |

I took the reset of that count at a snapshot for redundant after the third fix. One seed of 12,000 showed that it is not. With both, 20,000 seeds passed.

## Not done

The recovery of a backup pads the chain to the lost version, with a GET and a PUT for each. A day of changes at ten versions a second would take 18 hours, by calculation. Writing the padding in parallel can leave
a batch with the wrong predecessor if another process commits meanwhile, and a jump needs every reader to accept a gap.

A starting node with an empty disk reads the chain to learn whether an old registration of its own was refused. If those batches are gone, it assumes that it was granted,
and refuses to start without `--replace-generation`.
