# A bulk creation delayed other writers and other catalog changes by seconds

**Found by** `cargo bench --bench idle_timelines`, where other writers' commit p99 was about 1 s, and in the region, where page servers' shard moves timed out after 5 s throughout the creation.

| Cause | Fix |
|---|---|
| A log node applies a large change in parts, and the end of one part's write starts the next. On a fast disk the loop made each write itself, and so read no socket and ran no tick until a write was slow. | At most one write between two reads of the sessions is inline |
| A commit took up to 200,000 changes, however long that took: 3.2 s in the region. A small change waits for the current commit and its own. After 1.5 s its caller turns to another committer, whose batch voids the large plan. | A commit takes what the last one would have stored in 0.5 s, and at least 40,000 changes |

Three log nodes, a page server and 20 commands that each create 20,000 timelines in a loop, all on eight cores, which they saturate. The data is in memory, and the machine was shared. One run each.

| | Created a second | Other writers' commit, p50 / p99 | `timeline create` of one timeline, with its start |
|---|---|---|---|
| Before | 99,000 | 352 / 1,794 ms | 1.9 to 3.8 s in the bulk creation |
| Both fixes | 89,000 | 39 / 467 ms | 0.9 to 2.0 s |

The fixes were measured together: the first concerns the third column, and the second the fourth.

**Cost.** A tenth of the bulk rate in that run. A store that takes over 0.5 s for a commit limits it to 40,000 changes each.

**What remains.** The p99 is not traced. The difference of two catalogs is still computed in one step, and the cores were saturated.

**Tests.** `loop_writes_inline_at_most_once_between_two_reads_of_its_sessions`, `commit_takes_as_many_changes_as_the_last_one_would_have_stored_in_the_target_duration`.
