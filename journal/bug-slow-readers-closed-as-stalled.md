# A node closed readers on a slow link as stalled

**Found by.** A model tester of the clients and connectors. 0.4.0 fails too.

**Symptom.** Eight readers of one tenant shared a link of 20 Mbit/s. Seven failed with "no response within 10s", and nodes closed 55 sessions.

**Cause.** The readers filled their tenant's share of memory. The stall check then counted only whole batches as progress, and a batch of 1 MiB took over 2 s.
The client lost the cause of a closure as soon as its next session opened.

**Fix.** Slow sessions no longer fill the share. Once 16 MiB of a lone tenant's 32 are used, a session that was admitted 256 KiB gets no further read until
its responses are sent. The stall check is that of 0.4.0. A read's error names the cause of a closure; that part has no test.

**Failed attempt.** Counting 4 KiB of output as progress [starved fast readers](bug-slow-readers-starve-fast-clients.md).

**Cost.** While half of the share is used, a session has one large read at a time. Throughput was not measured.

**Open.** Each slow session still holds one response of 1 MiB, so over about 16 can fill the share: `known_issue_full_account_ends_a_slow_reader`.

**Test.** `slow_sessions_leave_their_account_capacity_for_a_fast_one`.
