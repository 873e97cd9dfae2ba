# `restore-wal` overwrote a diverged segment without stopping the standby

**Found by.** A model developer: `standby_does_not_mix_two_servers_with_one_timeline_number` failed in 2 of 61 runs on a loaded machine.

**Symptom.** A standby that had replayed a row of an unlinked server kept running on the linked server's WAL, with no error.

**Cause.** The command compared the server's file with its first read of the timeline. It then extended that prefix from the lineage, which
reads the timeline again, and compared no more. Bytes that `ingest` committed between the two reads, or that a relative supplied, replaced the
only evidence.

**Fix.** The extended prefix is compared too.

**Cost.** One more comparison of the segment for each poll, while a relative has more of it than its own timeline.

**Test.** `postgres::unlinked::wal_of_a_predecessor_overwrites_no_record_of_another_server` reaches the same path without the race.
