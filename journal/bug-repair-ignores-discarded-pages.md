# `timeline repair` ignored discarded pages

- **Found by** a model developer, by reading.
- **Symptom.** A page server that had discarded changes for memory reported its checkpoint's position, so a repair could reuse
  LSNs that readers had seen.
- **Cause.** The server kept no record of the discarded position.
- **Fix.** It reports the highest one in `GetPageResponse.discarded_lsn`, which the repair counts as applied. A restart, or the
  loss of the shard, forgets it as it does the pages.
- **Cost.** 8 bytes per timeline on a page server.
- **Tests.** `page_reports_the_highest_discarded_position`. The command's use of the field has no test.
