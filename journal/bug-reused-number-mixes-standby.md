# A standby mixed the WAL of two servers with one timeline number

**Found by.** A model tester of the operator's tools.

**Symptom.** It had streamed from a server that was promoted but never linked, continued with the WAL of the linked one, and was
promoted without an acknowledged row.

**Cause.** `restore-wal` replaced the standby's file although it differed, which also destroyed the evidence that `failover`
compares.

**Fix.** It exits with 200 if the local file has a record with a valid checksum where the committed bytes differ. Padding, torn
writes and the old content of a recycled file do not count.

**Cost.** A comparison with the local file at each restore. That standby stops, and must be rebuilt.

**Test.** `postgres::unlinked::standby_does_not_mix_two_servers_with_one_timeline_number`.

**Rejected or open.** A tombstone for a number that an earlier attempt may have taken: until the next link it is the latest
timeline, into which no standby can restart. The check covers only the requested file. It misses a standby that stands exactly at
a segment boundary, if both servers' last records before it start at the same LSN.
