# A rate limit starved some of many sessions

**Found by.** A model tester of the clients and connectors. 0.4.0 fails too.

**Symptom.** Of 32 writers under a limit of 1 MiB/s, 11 failed after 10 s without a commit, and 10 committed nothing.

**Cause.** A reservation was up to a quarter of the rate however many timelines waited, so a round took 8 s. Nodes grant in different orders, and a commit needs two.

**Fix.** A reservation is at most two seconds of its timeline's share. A timeline that is ahead leaves its lead in the bucket once for each other session, for at most 3 s.

**Failed attempts.** Smaller reservations alone left a gap of 16.8 s among 100 sessions in the test: a served writer retries after 20 ms, a refused one after 640 ms.
With the multiplied lead but no time limit, one of the 32 real writers still failed.

**Cost.** More and smaller reservations while over eight timelines wait at a limit.

**Test.** `tenant_limit_starves_none_of_many_sessions_or_timelines`.
