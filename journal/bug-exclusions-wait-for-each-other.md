# Under load, the second node of a cut rack was excluded too late

**Found by** a model developer's [history check](history-check-0.6.0.md#missed-time-limits), at a load of 170 to 280. A reboot 10 s after a rack's cut stopped commits for 15 and 19 s.

| Cause | Fix |
|---|---|
| A node had one commit of exclusions or admissions in flight, and paused for 1 s after it. A rack's nodes become absent at different moments, so the commits added up. | A node or epoch that no commit has had is proposed at once. Only repetitions wait. |
| An exclusion conflicted with every change of any node or shard, of which a rack's failure causes many. Each conflict cost another commit, with the same plan. | It conflicts only if a node that it excludes has a new generation. A committer of 0.6.0 computes no such digest, and reports the conflict as before. |
| [Commits were slow](bug-catalog-committers-contend-under-load.md) | As there |

**Cost.** A conflict of an exclusion is now recorded in a batch. Two nodes that exclude overlapping sets still need two commits.

**Tests.** `second_exclusion_is_proposed_while_the_first_is_uncommitted_and_both_are_retried`, `exclusion_conflicts_only_with_a_change_of_the_excluded_node`.
