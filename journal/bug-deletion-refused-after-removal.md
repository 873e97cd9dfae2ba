# `timeline delete` was refused right after `postgres remove`

**Found by.** A model tester who checked the PostgreSQL fixes of 0.7.0.

**Symptom.** A script with both commands failed with "is receiving WAL", even after the primary's shutdown. It worked in 0.6.0.

**Cause.** The new check asked the replicas once, and they keep a writer's last report for 3 s.

**Fix.** The check asks again for up to three such lifetimes.

**Cost.** That script takes about 3 s, and the refusal of a timeline that does stream takes 9 s.

**Test.** `timeline_is_deleted_right_after_the_removal_of_its_database` in `postgres`.
