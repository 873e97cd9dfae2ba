# Two costs grow with a cluster's age

**Found by.** Calculation, in [the compact catalog](compact-catalog.md) and [its pruning](catalog-pruning.md). Two tests now count both. Neither was timed at the region's size, and **neither is fixed.**

## The archive of tombstones

Each archival reads the whole archive, adds 65,536 ids and writes it again.
At 500 deletions a second that happens every 131 s. After a day the object has 690 MB. [Streaming](bug-archive-fills-memory.md) has since bounded the memory and lifted the limit of one PUT.

| Option, all argued | Verdict |
|---|---|
| Archive less often as the archive grows | The writes are bounded, but a sixteenth of all tombstones then stays in every node's catalog |
| Parts by range of ids, of which an archival rewrites the fullest | Random ids fill all parts alike, so it only halves the writes |
| Log nodes merge their copy locally | It saves the download, and no write |
| Runs in tiers, each of objects of 16 MB, merged as streams | Bounds memory and object size, and writes each id a logarithmic number of times. A creation reads one block of each run |

The last is the fix. A catalog names one archive, so it needs a format level, a copy of several files on each disk, and a deletion rule for superseded objects.

A prototype was simpler: with multipart uploads, a run is one object of today's format, and an archival merges the trailing runs of at most four times its size.
Forty archivals of 2,000 ids wrote 0.48 million ids instead of 1.66 million, in at most three runs. It was not merged: it lacked batches for clients at level 2, and the tests of a mixed fleet, an upgrade and a recovery.

**Test.** `known_issue_each_archival_rewrites_every_earlier_tombstone`.

## The recovery of an old backup

It pads the chain to the lost version, one batch after the other. Padding in parallel, even with the first batch written last, is unsafe: a node that commits meanwhile does not join its batch to a stored successor,
and nothing can repair that chain. The fix is a batch that continues the chain at a later version, which also needs a format level. The two fixes should share one.

**Test.** `known_issue_recovery_writes_a_batch_for_each_version_that_its_backup_lacks`.
