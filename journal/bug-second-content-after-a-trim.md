# A second content outlived its peers' trim

**Found by** a model developer, by reading and with random schedules in the simulation. It was not run on real processes.

**Symptom.** A faulty writer sent one replica [another content](bug-faulty-writer-diverges-replicas.md), and its peers trimmed that range. If the replica had heard no
checksum, it served its own bytes. If it had, it never committed or trimmed again: 6 of 600 random schedules ended so.

**Cause.** No fetch returns trimmed bytes, so the replica could neither compare nor replace them.

**Fix.** Uncompared bytes are committed but withheld from reads, streams and fetches until their segments have matched the store. A replica that knows
of a difference trims to its peer's trim point instead, and keeps its later bytes.

**Cost.** An optional metadata field. While its store fails, a replica that missed its peers' checksums refuses reads of that range, as a lagging one does.
If the withheld bytes differ, `segment_mismatch` lasts until [a member has verified the object](bug-withheld-bytes-are-uploaded.md).

**Rejected.** Trimming every uncompared range would discard segments that the replica has not found in its own store, also with correct writers.

**Tests.** `second_content_is_not_served_after_the_peers_have_trimmed_its_range`, `bytes_that_the_peers_have_trimmed_are_served_once_they_match_the_store`,
`replica_discards_a_second_content_that_its_peers_have_trimmed`, `one_misled_replica_converges_after_random_cuts_and_pauses`.
