# The log nodes kept the old timeline after a failover

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** Each failover stranded the WAL since the consumer's last restart point.

**Cause.** `report-durable` reported only for the timeline of the restart point.

**Fix.** It also reports the end of each earlier timeline with its consumer id. If `failover` removes the consumer from the
successor, the same commit removes it from the ancestors.

**Cost.** One report for each earlier timeline at every restart point.

**Test.** `postgres::standbys::restart_point_on_a_successor_releases_its_predecessor` and
`promotion_of_the_consumer_releases_the_predecessor`.
