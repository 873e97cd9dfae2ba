# A node served a copy's segments until its suspension

- **Found by** a model tester of the object store paths.
- **Symptom.** For up to a minute, a log node whose store name led to a clone's bucket returned the clone's bytes for trimmed log.
- **Cause.** A read checked only the checksums that travel with the object.
- **Fix.** A read also yields the digest of those checksums. The node serves the bytes only if `segment-digests` on its disk has that
  digest, from an upload, a comparison or an earlier read, or if other log nodes confirm it. Tail objects have no such digest, so each
  process starts their ids at a random number: a clone's bucket cannot have other bytes under the same key.
- **Cost.** By construction, not measured: the first read of an unrecorded segment takes one more call and store round trip, and fails
  while no other log node reaches the store. That affects segments which 0.4.0 trimmed, which the node never held, or which precede its
  last 65,535. The record takes about 4 MiB of memory, 1 MiB of disk, and two unsynced writes per segment.
- **Tried.** The first fix refused only what two peers denied, so a lone node served the clone's bytes. One denied segment also marked the
  whole verifier as failing, which failed the node's other reads and paused its cross-checks. A denial now only requests a check of the store.
- **Tests.** `node_serves_no_segment_of_a_diverged_copy_before_it_is_suspended`,
  `node_without_peers_serves_its_verified_segments_but_no_diverged_copy`, `denied_segment_does_not_affect_other_objects`,
  `clone_with_the_same_incarnation_uses_other_tail_ids`.
