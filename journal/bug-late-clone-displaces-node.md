# A clone that reached the original fleet late displaced its node

**Found by.** A model developer, by reading. Reproduced with processes, by pausing the original fleet.

**Symptom.** A staging clone of a log node, on a copy of the store, heard no verifier for 5 s and registered in the copy. When the
fleet resumed, the original node exited as displaced in one of two runs. In the other, the clone's store check ended it first.

**Cause.** The clone's sessions announced a generation that only the copy had issued.

**Fix.** Under changed store settings, a log node uses a new generation only after another log node has found its write counter.
It waits after its registration, so that a fleet whose addresses all change still finds itself, and before the disk records the
generation, so that a restart waits again.

**Cost.** After a bucket move with a reboot, the first log node is not ready until a second one runs. Its replicas needed a peer
anyway. Requiring a full cross-check was rejected: that needs three quarters of the fleet, and would stop commits beside a dead
node.

**Test.** `clone_that_reaches_the_original_late_displaces_no_node`. `rebooted_fleet_starts_on_a_moved_store` shows that the wait
ends.

**Remainder.** By reading, a late clone still displaces its original if
its unchanged store name leads to the copy, or if a second clone confirms the copy.
A cluster's first node records its settings only at its second check, so a clone from its first minute counts as unchanged.
