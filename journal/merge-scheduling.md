# Merges fell behind

## Problem

After [merges began to yield](bug-rack-return-collapses-page-servers.md) to slow checkpoints, a shard had 94 runs on a nearly full link, and more than the documented 15 on a store that only had a latency of 600 ms.

| Cause | Change |
|---|---|
| Every due merge chose its inputs at once, and they took their parts in turn. All of them ended late, and the runs that had arrived meanwhile needed another. | A merge chooses its inputs when it gets its first part, and keeps its priority for 32 parts. Waiting then makes it take more runs for the same bytes. |
| A checkpoint makes three requests in turn, so at 600 ms it nearly always counted as slow. The pause after a part then tripled a latency that no merge had caused. | Both limits exclude a multiple of the latency of a manifest's write. |
| On the full link, log nodes asked for a checkpoint every 2 s. That gives the most runs and the most bytes. | They get one only if it [releases enough](checkpoint-bytes.md#options). |
| Each waiting merge held 8 MiB of cached pages, outside any budget. | It reserves a part's memory before it takes a page, and releases the excess afterwards. |

The latency's baseline follows the rule of `SlackLimiter`: it rises only while background transfers are at their floor. That limiter itself does not fit here, because it adapts every 50 ms and pauses for
at most 1 s, while one part can take ten times that. A limit on a server's concurrent merges was rejected, because one hanging key would hold it.

## Measured

Each row is one run, on a shared machine with a load average of 150 to 230.

| Load | Build | Most runs of a shard |
|---|---|---|
| Three servers, a store with 600 ms at the median, checkpoints every 5 s, for 170 s | `c8337474` | 40 |
| | With all but the baseline, side by side with that | 34, and 25 to 29 for most of the time |
| The same again | `c8337474` | 37, and rising |
| | **With all changes,** side by side with that | 19 after the initial bulk load, and 8 to 14 from 60 s on |
| Nine servers on 30 MB/s, and a rack's loss, for 240 s | Before, from the earlier journal | 94, and rising |
| | **With all changes,** and with priority over the other work | 15. No read failed, and the link was 81% used |

The rows of "all changes" lack the limit below. My guess that the order alone would suffice at 600 ms was wrong.

## Merges that start together

The last run had ended just as its large merges were due, so I repeated it for 470 s, without priority. **It failed: 1,229 of 72,890 reads timed out.** No checkpoint had been slow for a while, so no limit applied,
and many shards started their merges at once. Started parts cannot yield. Checkpoints were pending for up to 47 s, and one server lost its shards for 90 s. The runs peaked at 19.

A shard with a steady load now starts a part only while the server has none in transfer. That limit doubles for every two runs above 15, and ends above 24.
The same fleet without the rack's loss, with checkpoints every 8 s, for 170 s, one run each:

| Build | Failed store requests | Longest pending checkpoint, s | Runs at the end |
|---|---|---|---|
| Without the limit | 83 | 16 | 26, and rising |
| **With it** | 1 | 1 | 25, and rising |

Merges filled that link in both. I did not repeat the run of 470 s, nor the one at 600 ms.

## What remains

- On a link that merges fill, runs still exceed 15, and I have not seen where they level off. Above 24 runs, merges may start together again.
- A store that checkpoints alone overload answers small writes slowly too. Merges then yield only to checkpoints of up to 9.5 s.
- The baseline starts at zero, and needs about 30 manifests.
- A shard with over 64 runs still does not yield, which is what makes its merge finish on any link.

Tests: `only_a_backlog_of_runs_or_a_bulk_load_gets_concurrent_parts`, `merge_that_has_started_ends_before_the_next_starts`, `merge_includes_the_runs_that_arrive_before_its_turn`, `merge_takes_no_cached_page_while_it_waits_for_memory`,
`only_latency_without_background_transfers_excuses_a_long_checkpoint`, `transfer_that_only_waits_for_the_stores_latency_causes_no_pause`, `log_node_gets_an_early_checkpoint_only_if_that_releases_enough`.
