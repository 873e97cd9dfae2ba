# At a rate limit, a session of many timelines starves the others (open)

**Found by.** A model tester who reviewed the flow control fixes. 0.4.0 fails too.

**Symptom.** At 1 MiB/s, beside one `Client` with 1,000 busy timelines, 3 or 4 of 7 other writers timed out.

**Cause.** By reading: after 3 s a timeline's lead no longer counts, so many small grants keep the balance below one large reservation. Each also postpones the overdraft.

**Attempt, undone.** A reservation lost its minimum of 1 KiB, and a small append went first only while its timeline led its share by less than a second.
Beside 3,000 busy timelines, 3 other writers then committed 6,656 to 7,680 KiB in 30 s, of an equal share of 7,680. A model tester who reviewed it found two loads that
work on 0.4.0 and no longer did: `bug-rate-limit-times-out-old-clients.md` and `bug-small-appends-lag-after-a-burst.md`. Programs of 0.4.0 must keep working,
so both changes were undone, and those 3 writers time out again.

**Next.** An overdraft per session, or a grant of whatever the balance covers, may work.

**Test.** `known_issue_session_of_many_timelines_starves_another_at_a_tenant_limit`.
