# One tenant's small segments slowed every other tenant

**Found by.** A model tester of the core. No release had it: it came with [the backpressure beyond capacity](overload-beyond-capacity.md).

**Symptom.** One tenant wrote 1.2 MB/s in segments of 4 KiB, on a store with a latency of 100 ms and no limit on bandwidth. After an outage of 20 s, another tenant got 2% of its rate, and its commits took up to 32 s.

**Cause.** Once a segment had waited for 5 s, a node limited all appends to a multiple of its uploads' bytes per second. The number of requests limited those uploads, so that rate said nothing about the link.

**Fix.** There is no such limit while over half of the permitted requests are in use and take under 1.75 s. The limit on each timeline's backlog still slows the small segments' writers.
The other tenant's slowest commit fell from 21 s to 156 ms.

**Incomplete.** That was one run. On three shared cores, a second model tester measured 13.2 s and 5.7 s, and 95 ms in the control. The cause is not traced.

**Cost.** None was measured. A store whose small requests take longer than that still counts as a full link.

**Test.** `backlog_of_small_segments_limits_all_appends_only_on_a_slow_link`.
