# The comparison after a crash needs the store (narrowed)

**Found by** a model tester (review of the [repeated comparison](bug-faulty-writer-diverges-replicas.md), which caused it).

**Symptom.** A node crashed within 5 s of a commit, its peers offloaded those bytes, and it returned during a store outage. It neither served them
nor fetched 100 later bytes that both peers had on disk. After one peer stopped, nothing committed.

**Cause.** Every fetch started at the first uncompared byte. The donor needed its tail object for the checksum, and refused the whole fetch.
The tester's case also has a new writer, and still fails for [a second cause](bug-missed-term-fetches-offloaded-bytes.md).

**Fix.** After a fetch is refused or times out, a verified replica first asks that donor for the bytes that it is known to lack. It resumes the comparison
once it has them, or when such a fetch fails or brings nothing. The state is per donor, because two donors in turn would otherwise each see only one kind of fetch.
The conditions for a commit are unchanged. With one writer on real processes, commits stopped in 2 of 2 runs before the fix, and in 0 of 2 after it.

**Cost.** After one failed fetch, the comparison with that donor waits for the catch-up.

**Remainder.** The replica acknowledges appends, but serves nothing from the uncompared bytes on until a peer can read the store. No fix was tried:
a donor would have to store checksums with its offloaded extents. The repeated comparison stays, because without it a replica can serve a wrong content.

**Tests.** `failing_comparison_does_not_block_catch_up`, `known_issue_comparison_of_offloaded_bytes_after_a_crash_needs_the_store`.
