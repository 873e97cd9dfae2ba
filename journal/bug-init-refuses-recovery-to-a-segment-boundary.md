# `init --branch` refused a point-in-time recovery to a segment boundary

**Found by.** A model tester of the failover fixes. Version 0.4.0 did not have this bug.

**Symptom.** `init` reported a removed segment without a digest, if 8 or more nearly empty segments followed the recovery target.

**Cause.** History files had digests of the 8 newest segments. PostgreSQL's read-ahead is limited in bytes of records, so it can restore far
more segments that end in a WAL switch.

**Fix.** Beyond those 8, the digests continue until they cover 1 MiB of nonzero bytes, or reach the segment of the server's checkpoint.

**Cost.** On a quiet database, a request for an existing history file can read every segment since the last restart point. With a
`wal_decode_buffer_size` above 1 MB, such a recovery can still need `wal_keep_size`.

**Test.** `postgres::histories::init_links_a_recovery_that_has_read_many_switched_segments_ahead`.
