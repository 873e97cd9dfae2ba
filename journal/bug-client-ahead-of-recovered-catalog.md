# A client whose catalog was ahead of a recovered one stopped following it

**Found by.** A review of the known bugs.

**Symptom.** After a bucket's recovery without the disks that had the last versions, a running client's lookups and changes timed out.

**Cause.** Each new watch demanded the client's version, so that its catalog would not go back. The recovered chain was shorter.

**Fix.** Updates name the node's last recovery, and the client repeats that in a new watch. A node with a later recovery ignores the demanded version. A lagging node of the client's own history has no later recovery, so it still must catch up.

**Cost.** Two fields. The client's catalog loses the changes that the recovery has lost.

**Limit.** If no disk had anything beyond the backup, the chain records no recovery, and such a client waits until the fleet reaches its version, or until its restart. A node cannot tell that from its own lag.

**Test.** `running_client_follows_a_recovery_that_ends_below_its_catalog_version`.
