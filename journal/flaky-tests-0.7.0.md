# Tests that failed now and then

Each was found by repeating a whole test target on a saturated machine, unless it says otherwise.

| Test | How often | Cause | Change |
|---|---|---|---|
| `first_ingest_after_a_failover_commits_while_catalog_reads_hang` | Once in CI, and 7 of 100 runs | The set-up put a FIFO at the catalog's next version, which the nodes had just taken with a batch of their own | The FIFO takes the first free version. 0 of 60 runs failed |
| `corrupt_block_is_repaired_from_a_peer_without_a_new_generation` | Once, at a load of 346, and in none of 92 repetitions | The node served the right bytes, and logged no damage. An inference: it was copying the block to a run while the test damaged the original | Without a counted repair after 10 s, the test damages the block again. Its assertions are the same |
| `restarted_standby_does_not_replay_an_abandoned_record_that_spans_segments` | Once in three runs of its target, at a load of 292 | It waited for a line that PostgreSQL logs only after a round of under 200 ms. That is an inference from a sibling test: the server's log was gone | Two failed connections to the primary count too, as in that sibling |

CI did not show that test's message: its report sorted the steps by their padding, so the failed step's log was not the last. It now is.
