# Frequent elections discard every disk read of a comparison

- **Found by** a model tester of the core, with a history check. Version 0.4.0 does not have it, because its commits need no comparison.
- **Symptom.** Rival writers opened each timeline four times a second, a `pread` took 30 ms, and the three nodes restarted once. Appends were acknowledged, but `commit_lsn` stood still until the openings stopped.
- **Cause.** Each new term invalidated the whole of every read in flight for a comparison, a fetch or a forwarded acknowledgement, even if it truncated nothing.
  The retry read up to the log's end, which had grown, so it never fitted between two elections.
  A truncation also dropped the replica's whole cache and the progress of every pending checksum.
- **Fix.** The log remembers its truncations by version, and a read keeps its bytes below the lowest one since it was planned. A log grows only at its end, so these equal what a new read would return.
  A reset, a replacement of diverged bytes and a withheld range still invalidate the whole read. A truncation keeps the cached bytes and the checksum progress below it.
  A comparison reads only to the end of the checksum that needs it. Neither it nor a fetch reads the appends since a restart from the disk while all of them are cached.
- **Result.** Commits advance again. The longest delivery delay of the case fell from 35 s, the whole run, to between 7 and 14 s, so three of five runs still miss the 10 s.
  The rest is [the wait for a saturated disk](bug-delivery-waits-for-uncompared-bytes.md). With 15 or 20 ms per `pread`, it was under 2 s in six runs.
  One of them failed the checker's last page reads, for an unknown reason, as did one run without the fix.
- **Cost.** 32 bytes per replica, and up to 1 KiB after truncations. A fetch across the point of a restart takes one more round trip.
- **Tests.** `comparison_keeps_its_read_across_an_election`, `fetch_returns_exactly_the_bytes_that_an_election_has_kept`, `truncation_keeps_the_earlier_bytes_in_memory` and `fetch_reads_no_append_since_a_restart_from_the_disk` fail without the fix.
  `comparison_ignores_the_replaced_bytes_of_its_read` fails if a read survives a truncation.
