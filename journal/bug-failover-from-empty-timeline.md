# `failover` refused every standby while the newest timeline was empty

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** After the promoted server failed before its `ingest`, neither timeline accepted a failover.

**Cause.** A standby reports the timeline of its last replayed record, and the check required the newest.

**Fix.** A standby on an ancestor is compared with that ancestor. It must not be beyond the switch, and must have restored the
newest timeline's history file, so that its promotion descends from it and other standbys can follow.

**Cost.** For such a standby, the segment of the switch is compared only after the promotion, before the link.

**Test.** `postgres::branches::failover_from_an_empty_timeline_promotes_a_standby_of_its_predecessor`.
