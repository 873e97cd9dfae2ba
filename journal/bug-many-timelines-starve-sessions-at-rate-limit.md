# At a rate limit, a session of many timelines starved the others

**Found by.** A model tester who reviewed the flow control fixes. 0.4.0 fails too.

**Symptom.** At 1 MiB/s, beside one `Client` with 3,000 busy timelines, 3 other writers timed out after at most 512 KiB. After the fix they committed 6,656 to 7,680 KiB
in 30 s, of an equal share of 7,680.

**Cause.** Two rules ignored a timeline's share. A reservation was at least 1 KiB, and each timeline gets one after 3 s, so a thousand took most of the rate.
A timeline with under 16 KiB uncommitted also went first, however far it was ahead.

**Fix.** A reservation has no minimum. A timeline goes first only while it leads its share by less than a second.

**Cost.** Many limited timelines append in smaller pieces: 256 bytes for 1,000 timelines in one of 8 sessions at 1 MiB/s. Small appends above their timeline's share wait like large ones.
The session of many timelines now gets only its share, so a client of 0.4.0 can time out where it formerly took the others' bytes. Beside 7 sessions, 865 of its 1,000 appends
of 12 KB did. None did with this version's client, which waits while an append advances.

**Test.** `session_of_many_timelines_shares_a_tenant_limit_with_others`.
