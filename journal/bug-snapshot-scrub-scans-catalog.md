# The search for lost snapshots scanned the catalog

**Found by.** [The region's second run](region-0.7.0.md). It was a regression of the unreleased search for lost snapshots.

**Symptom.** The thread `page-history` of every page server took 0.27 to 0.40 cores, a fifth of the process, although no timeline had a snapshot.

**Cause.** While it had nothing to check, the search listed each of the server's 16 shards every 10 s. A shard's listing scans all 20 million timelines.

**Fix.** It visits only the expired timelines and the branches, which the catalog keeps apart, and waits a hundred times as long as its lookups took.

**Cost.** With millions of those, a server checks fewer than one snapshot every 10 s. The region was not run again.

**Test.** `lost_snapshot_that_nothing_reads_is_a_finding_until_it_returns` still finds the loss. No test bounds the processor time.
