# A recovery from the bucket alone could follow an abandoned timeline

**Found by.** A model reviewer of the known bugs.

**Symptom.** While no node answered, `restore-wal --store` took the store's word that no later timeline exists. With a recovery target, the server could finish on a timeline that a
hidden promotion had abandoned, before any later check.

**Cause.** The command went offline without a flag.

**Fix.** A recovery's search for the latest timeline waits for a node, and then fails with the remedy. `--offline` states that the store is current. Standbys repeat the search, so they are unchanged.

**Cost.** A recovery while every node is down needs the flag. With it, the risk remains: no reader can tell a store that hides its last batches from one that has none.

**Test.** `recovery_to_a_point_in_the_store_needs_no_node` in `postgres`.
