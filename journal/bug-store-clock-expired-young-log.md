# One segment that the store dated too early expired all log before it

**Found by** a model tester (retention).

**Symptom.** Under `--max-age 7d`, nine segments expired a minute after their commit, because the store's clock had been 8 days behind during one upload. The LSN for a time could be too high for the same reason, and its clock probe failed on a read-only store.

**Cause.** The modification time was a segment's only time, and one old segment proves all earlier ones old.

**Fix.** The uploader writes its own time into the segment's metadata, and a segment is old only on both clocks. A directory raises the file's time instead. A lookup goes on without the probe. A segment that is dated in the future is skipped, because it postponed every check of its timeline.

**Cost.** One header, which 0.6.0 ignores. Segments of 0.6.0 keep their single time: `known_issue_segment_without_an_upload_time_expires_by_the_stores_clock_alone`. In a directory, a file server that stays behind delays expiry.

**Test.** `segment_that_the_store_dates_too_early_is_not_old`, `segments_date_the_log_while_the_store_refuses_the_clock_probe`, `segments_that_are_dated_in_the_future_postpone_no_expiry`.

**No fix is possible for those segments.** An idle timeline's segments were uploaded eight days ago in one run, and a minute ago with a store's clock that was eight days behind in the other. The objects are equal, and only the first may expire.
Requiring each earlier segment to be old would help only if the error began after them, and only until they are old. Counting all such segments as young would keep every idle timeline of 0.6.0 for good.

**Rejected.** Comparing the later of both times with the earlier of both presents would stop expiry for as long as a bucket's clock lags. Each clock is compared with itself.
