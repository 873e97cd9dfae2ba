# A blocked writer blocked reads

**Found by** two model testers (history checking, and clients), in five cases.

**Symptom.** At a rate or retention limit, `get_commit_lsn` failed with "no quorum" on a healthy fleet, and with it `timeline read`, `page get`
and `restore-wal`: 7 of 8, 22 of 30 and 13 of 20 reads.

**Cause.** The search kept the bound of the first quorum that answered. If that included the one replica with a longer tail, it waited for a
commit that the other two refused. The writer's retries kept tail recovery away. A third tester met the same wait for the tail of a replica that had died.

**Fix.** Every quorum intersects every commit's quorum, so the search succeeds once the bound of any quorum is covered. Its timeout also
restarts while the commit LSN advances toward a bound, which serves a slowed writer beside a dead replica.

**Remainder.** If one replica is down, a second has a tail and the third refuses that tail, the search still fails. The two cannot tell this from a
run in which the absent replica acknowledged the tail, so any answer could be below an acknowledgement. Reads with an explicit end work.

**Cost.** None.

**Tests.** `search_waits_for_a_tail_only_until_a_quorum_lacks_it`, `search_outlasts_its_timeout_only_while_commits_approach_a_bound`. Every
simulation seed checks each result against the earlier acknowledgements.
