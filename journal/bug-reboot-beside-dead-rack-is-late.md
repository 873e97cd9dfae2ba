# On saturated processors, two racks that reboot beside a dead one verify too slowly (open)

**Found by** the full-size `reboot-beside-dead-rack` on one machine, where commits miss the 5 s after the reboot.

**Reproduction.** A quarter of the fleet at its load per node (24 log nodes, 12 page servers, 53,000 timelines) on six cores. Each row is two runs side by side, while other work kept the machine at a load of 180 to 260.

**The catalog is not the cause.** In the run that was traced, every rebooted node had returned from its exclusion within 0.9 s of serving. The rest is the verification of 6,600 replicas by an event loop that shares six cores with 35 other nodes
and their writers. The profile of the start is flat: no function has over 2.1%.

Mean seconds from serving until a node has verified every replica, and the timelines with a late commit:

| Later build | Before | Later |
|---|---|---|
| With [one committer and the thread for store tasks](bug-catalog-committers-contend-under-load.md) | 4.9; 0 | 5.8; 38 |
| Also with [the fixes for many replicas](bug-unverified-replicas-starve-their-verification.md), and other changes | 6.1; 156 | 6.4; 6,982 |
| The same, on each other's cores | 6.2; 224 | 6.9; 6,237 |
| Also with the pacing of catch-up | 6.9; 1,465 | 8.0; 518 |

**Every later build is 5 to 18% slower,** and the count is steep around the limit. My guess was that the new thread for store tasks takes a second share of the processors. The lowest priority for it changed nothing: 5.1 s against 5.2 s.
The cause of the difference is not known.

**Open.** It has no test, because it depends on the machine: the same binary took 4.9 s without a late commit, and 6.9 s beside more work.
