# The comparison after a crash needs the store (narrowed)

**Found by** a model tester (review of the [repeated comparison](bug-faulty-writer-diverges-replicas.md), which caused it).

**Symptom.** A node crashed within 5 s of a commit, its peers offloaded those bytes, and it returned during a store outage. It neither served them
nor fetched 100 later bytes that both peers had on disk. After one peer stopped, nothing committed.

**Cause.** Every fetch started at the first uncompared byte. The donor needed its tail object for the checksum, and refused the whole fetch.
The tester's case also has a new writer, which adds [a second cause](bug-missed-term-fetches-offloaded-bytes.md).

**Fix of the catch-up.** After a fetch is refused or times out, a verified replica first asks that donor for the bytes that it is known to lack. It resumes the comparison
once it has them, or when such a fetch fails or brings nothing. The state is per donor, because two donors in turn would otherwise each see only one kind of fetch.
The conditions for a commit are unchanged. With one writer on real processes, commits stopped in 2 of 2 runs before the fix, and in 0 of 2 after it.

**Cost.** After one failed fetch, the comparison with that donor waits for the catch-up.

**Fix of the comparison.** The driver returns a CRC of each extent that it offloads, and the replica stores their concatenation in its metadata.
If a fetch starts within that range and the peer holds all of it, the donor also sends the checksum as an ordinary acknowledgement. It does so at once,
because the store may hang. The receiver starts from its own such checksum, so the two may have offloaded up to different LSNs. A mismatch still needs the bytes.

**Cost.** One CRC pass over offloaded bytes, and up to 31 bytes of metadata for a replica with extents. After a crash, a replica may read up to a segment from its disk
to compare 5 s of appends. None of this was measured.

**Remainder.** The replica acknowledges appends, but serves nothing from the uncompared bytes on until a peer can read the store, if no peer has a checksum that it can use:

- The peers have freed the checkpointed prefix of an uploaded segment, which reads no bytes. The test shows this case.
- Either side offloaded part of the segment under 0.4.0, or restarted while only a prefix of a slow offload was checkpointed. Their checksums can then start at different LSNs.
- The replica's log ends below the end of the peers' checksums. It then usually [lacks offloaded bytes](bug-offloaded-bytes-block-catch-up.md) too.

The repeated comparison stays, because without it a replica can serve a wrong content.

**Tests.** `crashed_replica_compares_offloaded_bytes_and_follows_a_missed_term_without_the_store`, `offloaded_checksums_cover_several_extents_and_survive_restarts`,
`second_content_is_not_committed_after_a_crash_beside_offloaded_bytes`, `failing_comparison_does_not_block_catch_up`, `known_issue_comparison_of_a_stored_prefix_after_a_crash_needs_the_store`.
