# A standby that crashed during its promotion got a misleading error

**Found by.** The model that fixed the failover, in 3 of 53 rounds of a randomized script.

**Symptom.** `failover` said only that the server was not promoted from the timeline. On PostgreSQL timeline 1, `init` gave it a
new lineage.

**Cause.** PostgreSQL removes `standby.signal` before it writes the new timeline's first record. After a crash between the two, it
starts as a primary on the old timeline.

**Fix.** `failover` names that state and its remedy, a restart with `standby.signal`. `init` recognizes the server by the
failover's slot, and refuses.

**Cost.** None.

**Test.** `postgres::unlinked::standby_that_crashes_during_its_promotion_can_be_promoted_again`.

**Rejected or open.** If the sealed log ends inside a record, that server may have overwritten it. It has then diverged, and
another standby must take over.
