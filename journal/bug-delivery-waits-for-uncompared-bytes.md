# After a restart, delivery waits for a slow disk (open)

- **Found by** a model tester of the core, with a history check. Version 0.4.0 does not have it, because its commits need no comparison.
- **Symptom.** Three nodes restarted under 8 MB/s of appends, with 8 ms per `pread`. Delivery took 33 s, against 0.35 s in version 0.4.0. No byte was lost or wrong.
- **Cause.** A replica commits a prefix, and compares the bytes that were uncompared at its stop from its own disk and a peer's. In a trace with 30 ms per `pread`, a read of 128 bytes waited 3 s behind other reads.
  The cache holds 2 s of appends, so the streams then start from the disk too, and gain little on the writers.
- **Attempt.** [Shorter reads and a cache that survives truncations](bug-elections-starve-disk-reads.md) remove needless reads, and were kept. They do not remove the wait: a similar load gave 6 s with and without them.
  Skipping the comparison could serve a content that no quorum has. There was no attempt at a priority for these reads, or at keeping undelivered bytes cached for longer.
- **Test.** `known_issue_delivery_waits_for_the_disk_read_of_uncompared_bytes` shows the wait, but not its duration.
