# A shard was assigned to a server that had exited

**Found by.** A model tester of the known bugs.

**Symptom.** A late plan gave a shard to a server with an exit permit.

**Cause.** The plan's digest covered only the servers that shared a shard with the owner.

**Fix.** It also covers each receiving server that has a permit. Without one the digest is that of 0.4.0, so a mixed fleet has no further
conflicts.

**Cost.** None.

**Test.** `shard_move_conflicts_with_the_exit_permit_of_its_receiver` in `core`.
