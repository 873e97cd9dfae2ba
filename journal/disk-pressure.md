# Disk pressure: quiet timelines, sparse tail objects and offload throughput

Figures are from debug builds with 32 MiB disks, on a machine with other load. Each is one run unless a range is given.

## Quiet timelines were refused

A timeline could retain four times the space below 13/16 of the budget. With 250 equal timelines, that space is about
26 KiB when they stop, and the next 256 KiB log file takes the allowance to zero for everyone.

A fixed floor per timeline was rejected on paper: it suits only one timeline count. The floor is now a share of the
next 1/16 of the budget. In `many-busy-timelines`, refusals of quiet timelines fell from 447 to 0, and peak disk use rose
from 26.5 to 27.2 MiB.

## A few extents pinned whole objects

With 250 timelines of 256 KiB segments under random faults, 174 MB of tail objects remained for 52 MB of live extents.
With rewriting, 141 MB remained for 57 MB when the run ended, and a run that waited longer had 100 MB for 56 MB. Bytes
written to `tails/` rose from 214 MB to 229-237 MB.

Each extent stores its object's size. A listing could supply the sizes too, but recovery would then depend on the store.
The limit applies to the node's total and only after 5 s, because most sparse objects empty by themselves.

Random simulations have too few timelines to start a rewrite, so directed tests cover it. Once, with the threshold removed,
3,000 seeds relocated 280,599 extents under faults, and none failed.

## Appends were refused on a starved machine

In a failed run of `incomplete-segments` at a load average of about 250, a node stored less than one 4 MiB object a second
while 5.7 MB/s arrived: the disk reads, the PUT and the wait for the next tick ran in series. Four objects may now be in
flight. With 1.2 s of store latency as that scenario's only fault, refused records fell from 4,091 to 0.

That was not the only cause. With three copies of the scenario on one shared core:

| Version | Runs | Refused records of 20,876 | Commit p99 during faults | Runs not converged at the deadline |
|---|---|---|---|---|
| Before | 9 | 8,117-12,804 | 45-91 s | 1 |
| Quiet floor, rewriting, four objects | 6 | 7,146-11,083 | 100-113 s | 5 |
| Also slow start in the writer | 3 | 3,039-4,199 | 71-80 s | 3 |

The second row was a regression. A refused writer sent its whole buffer with every retry, and probably did so more often
because each small success reset its backoff. It now retries with one chunk, and widens the window as the replica flushes.
Every version fails this run, which offers more than the processor can do. The last accepts more, and so drains for longer:
in the run that was traced, only the next periodic checkpoint was missing at the deadline.
