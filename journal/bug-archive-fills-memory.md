# The archive of tombstones passed whole through each log node's memory

**Found by.** Calculation: see [the growth with age](bug-growth-with-age.md).

**Symptom.** Each merge, copy, start of a log node and `store verify` held the whole archive two or three times: 690 MB each after a day at 500 deletions a second. After eight days it would have exceeded the 5 GiB of one PUT, which ends all archivals.

**Cause.** The store had only whole-object writes, and the copy's checksum was computed over one buffer.

**Fix.** No format changes, because each block has its own checksum, and only the catalog lists the blocks.

- Every reader takes ranges of 4 MiB. The merge emits the blocks that each range completes.
- An archive above 5 MiB is a multipart upload, or a staged file in a directory store. Its key has a nonce, so it needs no condition. Parts grow beyond 5 MiB once S3's 10,000 would not suffice, at 52 GB.
- The copy is written in pieces with a running checksum, and has the same bytes as before. A start verifies its blocks one by one.

Merging and then copying an archive of 200 MB raised the peak memory of a process from 15 to 62 MiB (one run of a development build on a directory store). The old code was not measured.

**Cost.** A GET for each 4 MiB and a PUT for each 5 MiB, one at a time. A process that is killed during an upload leaves parts, which need a lifecycle rule.
A download that outlasts two further archivals finds its object deleted, and starts again with the newest.

**Not fixed.** Each archival still rewrites every id, and a bucket's recovery still loads every id of the disk's copy.

| Option, both argued | Verdict |
|---|---|
| Spool to a file, and send one PUT | It keeps the limit of 5 GiB, and a client with `--store` has no directory |
| Read the next range during an upload | A future that is not polled meanwhile runs into its timeout, so it needs a task and its cancellation |

**Tests.** `large_archive_is_merged_copied_and_verified_in_bounded_requests`, also on MinIO, `archival_that_fails_midway_stores_nothing_and_keeps_the_tombstones` and `streamed_copy_has_the_format_of_the_previous_release`.
