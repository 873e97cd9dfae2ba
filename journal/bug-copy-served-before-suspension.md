# A node served a copy's segments until its suspension

- **Found by** a model tester of the object store paths.
- **Symptom.** For up to a minute, a log node whose store name led to a clone's bucket returned the clone's bytes for trimmed log.
- **Cause.** A read checked only the checksums that travel with the object.
- **Fix.** A read also yields the digest of those checksums. Unless the process has already verified that digest, by its upload, a
  comparison or an earlier read, it cross-checks it before it serves the bytes. A denial fails the read and starts a check of the
  store.
- **Cost.** By construction, not measured: the first read of a segment takes one more call and store round trip, with a small GET
  on one or two peers. The cache has 65,536 slots, in 512 KiB. If every peer hangs, a read waits up to 6 s for them.
- **Tests.** `node_serves_no_segment_of_a_diverged_copy_before_it_is_suspended`.
- **Still open.** A denial needs two peers. With fewer, the node serves what it reads:
  `known_issue_node_serves_a_diverged_copy_while_no_peer_answers`. Waiting would make trimmed log unreadable on a lone replica. A
  durable digest of each trimmed segment would close it, and was not tried. Reads of tail objects are not cross-checked: a clone
  would have to reuse the node's generation, boot count and sequence number.
