# A tenant's rate limit could starve one timeline

**Found by.** A model tester saw one append wait over 60 s. That run was not repeated, so it is an inference that it had this
cause. An earlier model review found the stale entries.

**Symptom.** In a unit test, a large append was never granted while small ones arrived at the rate limit.

**Cause.** The small appends kept the balance below what the large one needed. Also, only the head of the tenant's queue expired,
so stale entries behind it overcharged their session.

**Fix.** If no timeline that has been refused for 2 s has been served for 2 s, one may overdraw the bucket by one reservation. The
whole queue expires every 250 ms.

**Cost.** A tenant's small appends at its limit can wait 250 ms longer.

**Test.** `small_appends_at_the_rate_limit_do_not_starve_a_large_one` and `timelines_behind_the_head_of_the_queue_expire`.
