# A rack's short loss left the page servers overloaded for minutes

- **Found by** a model tester of limits, who reproduced [the region's cascade](where-the-time-goes.md#the-cascade-that-remains) on one machine.
- **Symptom.** Nine servers shared 30 MB/s to the store, for 16 MB/s of log. A minute after a rack had returned from a loss of 20 s, its servers had no shard, and 38% of the reads timed out.
- **Cause.** Prefetches never yielded to checkpoints, and merges only to those of their own server, at a fixed 16 MiB/s. A returning server has no checkpoint, so it took the link from its peers.
  Three other bugs kept the overload going: [stalled owners](bug-stalled-owner-keeps-shards.md), [no backpressure](bug-slow-checkpoints-slow-no-writer.md) and [false evictions](bug-slow-keys-evict-page-servers.md).
- **Fix.** A probe's reply says whether a checkpoint has been pending for 2 s. While one has, here or at a peer, merges and prefetches each run one transfer at a time, and pause after a slow one.
  The pause follows the transfer's duration, so it fits any link, and a slow key on an idle link causes none. Afterwards their concurrency doubles every 5 s.

Each row is one run, with a load average of 110 to 180 on 32 cores. Reads count from 60 s after the return.

| Build | Length | Failed reads | What it showed |
|---|---|---|---|
| 0.6.0 | 112 s | 1,552 of 4,071 | |
| The gate, with the old exemptions of merges | 112 s | 0 of 3,997 | The case passed, and I took that for the fix. |
| Nearly the same | 300 s | 5,794 of 41,079 | Log nodes asked for frequent checkpoints, which exempted the merges of the healthy servers. Those with a collapsed window starved. |
| Only a shard with over 64 runs is exempt, and the window stops at one transfer | 240 s | 0 of 29,999 | Each end of a deferral released all merges at once, and they timed out. |
| They resume gradually | 240 s | 0 of 30,007 | Every server had its shards, and the link was 84% used. |

- **Cost.** On a link that stays nearly full, caches fill slowly and runs accumulate. The last run had prefetched 79 MiB a minute after the return. It ended with 94 runs in one shard, still rising,
  while every shard checkpointed every 2 s, and single checkpoints still took 30 s. Health reports that as a compaction backlog. A peer's slow key limits a server to one merge part at a time.
- **Not measured:** the region, and twice the capacity where the limit is the processors.
- **Tests.** `slow_transfer_leaves_the_link_idle_and_a_hanging_one_blocks_no_other`, `deferred_transfers_resume_gradually`, `returning_rack_ends_the_overload_of_the_survivors`,
  `fleet_recovers_from_an_overload_of_a_link_that_segments_and_checkpoints_share`. The simulations model no merges or prefetches, so only the case covers their effect on the fleet.
