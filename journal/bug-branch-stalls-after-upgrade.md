# Offloaded timelines could not be branched right after `cluster upgrade`

**Found by** a model tester of retention and branches.

**Symptom.** `timeline branch` timed out for 180 s on timelines whose last bytes were in tail objects of 0.5.0.

**Cause.** `plan_fork_range` raised its start to the first byte on the disk. It skipped the bytes in tail objects, so only the idle archival converted them.

**Fix.** The range never starts above the first unarchived byte. An earlier fix had moved the conversion to 15 s after the upgrade, which hid the bug from the tester's script, but not from a node with a backlog. **Cost.** None.

**Test.** `fork_stores_the_bytes_of_extents_before_their_conversion_is_due`. The simulation has no tail objects.
