# `CheckpointShard` succeeded without covering discarded changes

**Found by.** A model tester, by reading. A unit test of the shard table reproduced it.

**Symptom.** The call waits through a store outage, in which the server discards its largest timeline's changes. It then succeeds, although
the last manifest lacks what the server had applied at the call. Trimming was not affected, because it follows the manifests.

**Cause.** A discard ends the claim. The request took a new ticket under the next one, for what was applied by then.

**Fix.** It takes a ticket only once every timeline of the shard is back at its highest discarded position. The last checkpoints of a
shutdown do not wait for that: they only save replay time, and the log nodes may have stopped.

**Same mistake.** The fallback to an older manifest, after a lost run, also lowered the applied position without a record. It now counts as a
discard, for `timeline repair` too.

**Cost.** After a discard, a new follower may wait its whole handover timeout before it loads the shard.

**Test.** `requested_checkpoint_covers_changes_that_are_discarded_meanwhile` and
`requested_checkpoint_covers_changes_that_a_fallback_to_an_older_manifest_drops`.
