# Segments in an archive storage class never expire

**Found by** a model tester of the contracts with S3.

**Symptom.** After a lifecycle rule has moved segments to Glacier, no policy expires them, and health stays `ok`.

**Cause.** The expiry reads a segment's time through a GET of one byte, which such a class refuses. The expirer retries for ever, and no finding covers that.

**Fix.** After `InvalidObjectState`, the time comes from a HEAD. That also serves the LSN for a time. The expirer logs its error, and a timeline whose checks all fail for over a minute is the finding `expiry_stalled`.

**Rejected.** A HEAD alone saves a request, but its failures have no error code. A missing bucket or a proxy's 404 would look like a missing segment.

**Cost.** Two requests for each archived segment of a search.

**What remains.** A timeline with pages needs the expiring log for its snapshot, and a PostgreSQL timeline one readable segment with the end of a transaction. No reading can replace those bytes, so they wait, with the finding, until the operator restores them.

**Tests.** `segments_in_an_archive_storage_class_expire_by_age` and `only_an_unbroken_series_of_over_a_minute_is_a_stall`. `known_issue_unreadable_segment_stops_the_expiry_of_a_timeline_with_pages` shows the remainder.
