# At a rate limit, a session of many timelines starves the others (open)

**Found by.** A model tester who reviewed the flow control fixes. 0.4.0 fails too.

**Symptom.** At 1 MiB/s, beside one `Client` with 1,000 busy timelines, 3 or 4 of 7 other writers timed out.

**Cause.** By reading: after 3 s a timeline's lead no longer counts, so many small grants keep the balance below one large reservation. Each also postpones the overdraft.

**Fix.** Not attempted. An overdraft per session, or a grant of whatever the balance covers, may work.

**Test.** `known_issue_session_of_many_timelines_starves_another_at_a_tenant_limit`.
