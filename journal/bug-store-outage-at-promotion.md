# A failover that ended after the promotion could not be repeated

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** After a store outage, a checkpoint removed the WAL of the switch. Only `init --independent` remained.

**Cause.** Until the link, only a temporary slot retained that WAL.

**Fix.** `failover` creates the permanent slot `walbroker_failover_TIMELINE` before the seal. It copies that slot to the
successor's, and drops it before the link, so that a linked server never has both. On a server that is already promoted, the
successor's slot precedes the seal.

**Cost.** An abandoned failover leaves a slot on its standby, which the error names. A repetition that finds another successor
drops it.

**Test.** `postgres::slots::failover_that_is_killed_during_the_promotion_can_be_repeated`. A randomized script also ran 132 rounds
under load on PostgreSQL 15 and 18, with killed and overlapping commands and crashed servers. All 55,526 acknowledged commits
survived.
