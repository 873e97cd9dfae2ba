# A `.partial` file stopped `ingest` after a second failover

**Found by.** A model tester of the operator's tools.

**Symptom.** `ingest` or `failover` failed on a removed segment, although the server had all WAL.

**Cause.** A stream on an ancestor reads its last segment from the next timeline's file, which a promotion renames under
`archive_mode`.

**Fix.** Such a stream ends before that segment, and the next one starts on the segment's owner. A missing file beyond the bytes
that were read is ignored.

**Cost.** None.

**Test.** `postgres::standbys::second_failover_in_one_segment_needs_no_partial_file`.
