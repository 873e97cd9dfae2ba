# A restored backup retired the only store with some log bytes

**Found by.** A model tester of the operator's tools.

**Symptom.** After `store adopt --restored --from`, the recovery listed 12 of 24 timelines as gone. Nodes of 0.5.0 had offloaded them after the backup.

**Cause.** The check for objects that only the old store has compared `segments/`, but not `tails/`. It also ignored page layers, which replace expired log.

**Fix.** It compares the names under all three. Manifests and runs stay outside it: they form one chain, so a part of a damaged store's newer chain could break the backup's.

**Cost.** One more listing for each node and shard, and the operator copies more.

**Test.** `backup_does_not_retire_the_only_store_with_a_tail_object_or_a_page_layer`
