# `failover` did not check the limit of the timeline number

**Found by.** A model tester of the clients and connectors.

**Symptom.** It sealed timeline 65,535, and promoted a standby beyond the limit.

**Cause.** Only `init` had the check.

**Fix.** `failover` refuses before the seal.

**Cost.** None.

**Test.** `postgres::histories::failover_from_the_highest_timeline_number_seals_nothing`.
