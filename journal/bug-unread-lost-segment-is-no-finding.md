# Health omitted a lost segment until something read it

- **Found by** a model tester of the known bugs.
- **Symptom.** Health was ok while the store lacked a trimmed segment, even after `--recover-store` had listed the gap.
- **Cause.** Only reads looked for old segments.
- **Fix.** Every 10 s, a log node lists up to 1,000 trimmed segments of one timeline, and confirms an absence with GETs. It then reports
  `segment_missing` until the segment returns or the timeline is deleted. Its disk records such timelines, and those with a recovery's gaps,
  and a start checks them first.
- **Cost.** One listing per log node every 10 s. With 6,700 replicas, one node's pass takes at least 18 hours. The scrub does not read
  contents, which only `store verify` checks. An accepted loss stays critical while its timeline exists.
- **Tests.** `lost_segment_that_nobody_reads_is_shown_until_it_returns`, `gap_that_a_recovery_finds_is_a_finding_until_its_timeline_is_deleted`.
