# A repeated `failover` adopted another primary's timeline

**Found by.** A model tester of the operator's tools.

**Symptom.** Two servers had taken one timeline number. The second was accepted without 50 acknowledged rows, and the timeline
then held the WAL of both.

**Cause.** The log ended at a segment boundary and the server had removed that segment, so the comparison covered no byte.

**Fix.** A server without the timeline's slot must still have its last segment. Where a link or a standby's check finds that
segment removed, the server's next record must have a valid checksum, and an `xl_prev` that names the log's last record.

**Cost.** In that case the check reads up to two segments.

**Test.** `postgres::unlinked::server_does_not_adopt_a_timeline_that_it_cannot_be_compared_with`.

**Rejected or open.** `xl_prev` cannot tell two logs apart whose last records start at the same LSN. The removed WAL was the only
other evidence.
