# Replicas trimmed on a peer's word

Known from the journal, and reproduced by a model tester of the known bugs.

**Symptom.** With two of three log nodes on one copy of the bucket, all three trimmed ten segments that the original lacked. The
same trust lost the last copy of a segment after a recovery, and the right bytes beside an uploader with wrong ones.

**Cause.** A replica took `uploaded_lsn` from any peer. The cross-check compares the store only with the uploader's checksum, and
only once.

**Fix.** A replica trims a segment, or releases its extents, only after its own upload or a comparison: it reads the digest from
its own store, and computes that of its own bytes. It uploads a missing segment and has it cross-checked. For a different one it
raises `segment_mismatch` and keeps its bytes. A restart or a suspension discards the results. Catch-up waits for the comparison
before it replaces a log that ends below the donor's trim point.

**Cost.** On each of the two other replicas, per segment: one GET of 8 bytes (two reads in a directory store), and one read and
hash of the whole segment. Offloaded extents cost one GET each. A restart repeats that for the retained segments. Comparisons hold
16 MiB of segments, or one larger one. A node that cannot read the store no longer trims what its peers upload.

Trimming waits for one more round trip to the store. The slowest of 36,000 new seeds converged in 27 s of the 30 s allowed.

**No fix exists if all nodes use a current copy.** An [outdated one](bug-outdated-copy-trims.md) is refused. In one run, the store's name begins to lead to an exact copy for every node, and
leads back after a trim. In another, nothing happens. Until the name leads back, every node gets the same contents and listings in
both, and the second run must trim.

Catch-up and moves are in [bug-uncompared-log-discarded](bug-uncompared-log-discarded.md).

**Tests.** `replica_on_the_original_trims_no_segment_that_only_the_copy_has`, and `comparison.rs` in the simulation. The open part
has `known_issue_all_replicas_on_one_copy_trim_segments_that_the_original_lacks`.
