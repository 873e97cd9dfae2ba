# Segments in an archive storage class never expire

**Found by** a model tester of the contracts with S3.

**Symptom.** After a lifecycle rule has moved segments to Glacier, no policy expires them, and health stays `ok`.

**Cause.** The expiry reads a segment's time through a GET of one byte, which such a class refuses. The expirer retries for ever, and no finding covers that.

**Open.** The time must come from a HEAD, and an overdue expiry needs a finding. The expiry of a PostgreSQL timeline also reads a whole old segment.

**Test.** `known_issue_segments_that_refuse_a_get_never_expire_by_age`. Its store refuses with 503, where S3 answers 403.
