# The region with the fixes of 0.7.0

The fleet, the load and the method are those of [the earlier runs](where-the-time-goes.md#the-region-at-b0e24406).

## Questions

One machine holds neither 20 million timelines nor 135 nodes with processors and disks of their own.

1. Do page servers now keep their shards through a zone's loss and return at 3 million appends a second? That collapse was first seen at this size, and was fixed on nine servers.
2. Which resource runs out first, when calm, in the loss and at the return? That decides the work on speed.
3. What does the loss add to the stall at a third of the load?

One share runs first, on nine machines. It tests the scripts, and shows whether the slice's [calm commit p99 of seconds](cost-of-0.7.0-fixes.md) also occurs when each node has its own disk.

After the first changes, a third of the region asks whether catch-up now finishes when each node has twenty peers and four cores of its own.
