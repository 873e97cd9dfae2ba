# A consumer at an unreadable range resubscribed without a backoff

**Found by.** A model developer, while fixing the health of lost ranges.

**Symptom.** A page server sent about 65 subscriptions a second for one timeline. In the unit test, one replica got 923 in a
minute.

**Cause.** A replica confirms a subscription before it reads. The confirmation reset the member's failures and ended the stream's
rounds, so the refusal that followed was always a first one.

**Fix.** A member counts the leases that a refusal has ended at one position with announced bytes missing. From the second, it is
unavailable for a delay that doubles up to 800 ms.

**Cost.** Delivery resumes up to about 1.6 s later once the range is readable again, by the two backoffs' limits.

**Test.** `subscriptions_at_an_unreadable_range_back_off_and_resume_when_it_returns`.
