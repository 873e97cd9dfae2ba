# An owner kept shards that it could not claim or commit

**Found by.** A model that looked for other causes of the failure in `bug-listing-failure-blocks-start.md`, on real processes.

**Symptom.** The store denies one page server's GETs of manifests, or its PUTs of manifests after a restart. It keeps its shards beside a
healthy follower, and nothing is trimmed for the whole test of 60 s.

**Cause.** Its store probes use other keys and pass. The only other sign of failure was a failed write during a pending checkpoint, and it
reached no such write.

**Fix.** A failed read of the previous manifest counts as a failed write. A server also reports a store failure once the loads or claims of all
its shards have failed for 2 s. One failing shard does not count: a damaged one would move through the whole fleet.
An owner that still serves a shard keeps it until its substitute has loaded it, since the store may deny the manifests to both.

**Cost.** A server that can load but not claim takes its shards back after its replacement, and loses them again about 12 s later.
`bug-server-regains-shards-that-it-cannot-claim.md` limits how often.

**Test.** `owner_that_cannot_read_its_manifests_is_replaced`, `owner_that_cannot_claim_its_shards_is_replaced` and
`server_that_cannot_write_keeps_its_shards_until_a_peer_has_loaded_them`.
