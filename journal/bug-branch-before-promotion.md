# `init --branch` refused a recovery to before an earlier failover

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** It reported diverged WAL for a correct point-in-time recovery.

**Cause.** The LSNs of a history need not increase. The link compared WAL up to an entry that the server had never reached.

**Fix.** The server leaves an ancestor at the minimum of the entries from that ancestor on. Links keep the original entries, so
the generated history equals the server's. A stream on an ancestor ends at that minimum's segment: the WAL sender would continue
to the original entry, and give `ingest` abandoned WAL.

**Cost.** None.

**Test.** `postgres::branches::branch_can_start_segments_before_an_earlier_promotion`.
