# Review of the tests that 0.4.0 changed

A changed fault test must be as strict as the one that it replaces. A model that wrote none of the changes reviewed them, from
`761263d` (0.3.0) to `6a0ca6f`. No person did. A script listed each test function whose body changed or disappeared. The model also read
the changes to fixtures, checkers, models and scenarios. It planted no faults, so "as strict" is a judgement from reading.
An asterisk marks a change that its author had not reported.

## Strictness that was lost and is restored

The system passes each restored check.

| Test | What was lost | Now |
|---|---|---|
| `regression_seeds_pass` | `d868ae0` replaced 48 seeds by coverage marks while seed 19514 was failing. A mark does not show that a seed passes. | Both run. That 19514 passes proves no fix: [other seeds](#seeds-that-exceed-the-convergence-limit) fail like it. |
| The simulated operator | With `UploadBarrier`, no move removed a holder at once, as version 0.3.0 does. | The barrier applies only on a slow store. There, P2 is tested only with the barrier, which the real coordinator uses too. |
| `tenants_share_equally_…` | Fairness in the first second, 80% disk utilization, and a share for each session | All three are asserted. |
| `slightly_slower_replica_…` | The replica that writes nothing. The backlog limit had doubled. | The case is back, with 8 MiB. |
| `quiet_session_never_waits_…` | Deleted. Nothing ran a quiet session beside a slow consumer. | It runs on real nodes and allows no deferred read. |
| The tenant limit | The tolerance grew from 1% to 10%, and no other tenant was checked. | A second test checks both. |
| `verify_takeover_and_return` * | Any number of catalog commits passed, instead of one. | At most two, because the eviction of a follower is a new commit. |
| `terminated_owner_changes_sources_…` * | A drain replaced SIGTERM, since an owner now exits once its follower is current. | A second test sends SIGTERM, and reads while the successor cannot claim. |
| `batch_decodes_and_damage_…` * | Damage anywhere could pass for an unsupported version. | The assertion covers both sections. |

`every_variant_is_negotiated_…` exempted `Reserve` without a test of its negotiation, and a writer did send it to nodes without credit.
`2d74d0d` fixed that independently of this review, and added the test.

## Weaker, because the design changed

| Test | Difference |
|---|---|
| Two `store_history` tests | They expect a suspension instead of an exit, and add checks of commits and segments. A read now triggers the detection of a restored store *, so these tests no longer cover the check that runs every 60 s. |
| `quiet_timeline_passes_heavy_ones_…` | The limit is 30 ms instead of 25 ms, and the result is exactly 30 ms. The old mock acknowledged on reading, and the new nodes wait for disk batches of 8 ms. Version 0.3.0 was not run in the new fixture. |
| `follower_of_a_stalled_owner_pauses_…` | The limit of half the memory holds only while the owner answers probes. Otherwise it is the whole limit. |
| `false_suspicions_…` * | Repeated suspicions no longer stop moving shards: the test expects 320 role swaps, none of which loads a shard. |
| `exclusion_needs_a_reporter_…` * | The backoff moved from the exclusion to the return. |
| `…ends_a_declaration`, `exclusion_outlasts_starts_…` * | A start ends neither any more. No model combines a declaration with such a start. |
| `remove-after-power-loss.toml` * | It passes `--declare-disk-lost`. A new test covers the refusal without it. |
| `LocalCluster::stop_nodes` * | Page servers get SIGINT, so it no longer tests a simultaneous SIGTERM. |
| `client_that_reads_nothing_…` * | The session may end after 48 MiB instead of 64 MiB, which is a tenant's new limit. |
| `relayed_batch_of_a_fork_is_refused` * | It expects a closed link and an unchanged position, but cannot check the cause. |
| `timeline_creation_ms` | A node creates the probed replica on demand, and the others at 1,024 a tick. The figure omits those, and is not comparable with that of 0.3.0. |

## As strict or stricter

| Test | Reason |
|---|---|
| `stopped_cluster_moves_…`, `dead_node_is_replaced_…` * | Each lost a wait that helped the system. |
| `refused_writer_retries_…` | It limits retries as before, and allows no chunk. |
| The PostgreSQL certificate test | It adds a chain and TLS 1.2. One error text changed. |
| `upgrade.toml`, `consumer_moves`, the bounds of `compaction_debt_…` * and `cache_only_request_…` * | They are new in 0.4.0. The scenario is 20 s longer with the same faults and expectations. Uncommitted drafts could not be reviewed. |
| The proxy that delays an election announcement | It no longer counts a health probe as a session. The held frame, the pause and the delays are the same. |
| `late_removal_spares_…` * | An added admission lets the same move begin. |
| `restored_replica_survives_…` * | It now allows no reset of the log. |
| The retention checker * | It exempts a replaced machine while that runs, which no run of 0.3.0 did. |
| The stall checker * | Previous owners no longer count as available. |

The other deleted tests * belonged to removed code: marks and witnesses, `DelayWindow`, CPU sampling and the old pacer, page filters, block
prefetching, `check_fenced`, previous owners, planned handovers, catalogs of one node's timelines, and the model's node of 0.2.0.

## The tests of the page fetch's hedge

A second model, which wrote none of them, reviewed `4f0f0ae` and `277153a` by reading. They replaced `only_one_server_fetches_an_uncached_page`,
which depended on the machine's speed. **They were weaker, and are repaired.**

| Change | Verdict |
|---|---|
| `second_server_fetches_…` calls `request_page` on a simulated clock | Stricter about the delay, which it checks to the millisecond. But the test itself shares one `Read` between two attempts. |
| `cache_only_request_…` | Stricter about a server, but its count of store requests has only a lower bound. |
| Both together | Nothing limited the fetches of a real `get_page`. The old test is back, and counts only the reads that end within the hedge delay. It allows 1.2 servers a read instead of 1.5. |
| `277153a` moves the boundary from 25 to 250 ms | As strict. It follows `a9cd17d`, which changed the first delay on purpose. |
| The adapted delay | No version tested it. A new test expects 5% to 15% of 2,000 reads to fetch twice. |

## Seeds that exceed the convergence limit

At `f4f0223`, three seeds of an unfinished sweep need more than 30 s. Each has a store with a latency of 2 s that takes two segments
a second from a node. With a longer limit in a temporary build, each converges.

| Seed | Time | Cause |
|---|---|---|
| 76506 | 31.1 s | 38 segments take 19 s on one link. The lease takes 3 s, the growth of the window and the last latency 7 s, and the verification 2 s. |
| 77082 | 31.3 s | A holder that had restarted once was uploading, but lost a lease to a node with its own backlog. That node's link was saturated while others were idle. |
| 28594 | 40.4 s | The same |

With the restored operator at `6a0ca6f`, one of the 3,000 seeds from 200,000 fails: 202626 has at least 50 segments for one such link.

Each option ran on 3,000 seeds with the most faults and a slow store (2^31 + 2, in steps of 8).

| Option | Mean | Above 25 s | Above 30 s | 77082 | 28594 |
|---|---|---|---|---|---|
| Unchanged | 8.87 s | 23 | 2 | 31.3 s | 40.4 s |
| A restart counts against a holder for only 5 s | 8.86 s | 20 | 3 | 25.8 s | 33.2 s |
| A saturated candidate leaves a store-bound holder its lease | 8.88 s | 20 | 2 | 28.9 s | 28.9 s |
| A saturated candidate ranks last | 8.85 s | 22 | 3 | 22.7 s | 34.9 s |
| The last two together | 8.84 s | 22 | 2 | 24.8 s | 28.9 s |

None was kept. They improve the seeds that suggested them but not the failure rate, and each can delay the takeovers that P2 needs. No
option changes 76506. The limit stayed.

These seeds [now pass](slow-store.md#backlogs-that-exceeded-the-convergence-limit), under the same limit. That work changed two tests:

| Test | Change |
|---|---|
| `upload_wait_is_the_age_of_the_oldest_segment_…` | Only the holder's store recovers, because its peers would now share the backlog. The expected ages are the same. |
| The simulation's check for unused tail objects | An object must be named by a needed extent in the node's stored metadata. Before, any object whose whole range lay below the disk's log passed. An object of which only a prefix is in use now passes too. |

## The changes after `667e86f`

A third model, which wrote none of them, read each change to an existing test, the simulation, the scenarios and the harness up to `7ceb59a`.
It planted no faults. No limit, timeout or seed was relaxed.

These changes make a scenario easier, so its figures are not comparable with earlier ones.

| Change | Verdict |
|---|---|
| The recording store keeps objects in memory | Its faults, latency and records are the same. But its writes no longer compete with the log nodes' disk, until an eighth of the memory is used. Its 16 runtimes likewise only bring it closer to the configured latency. |
| The generator offers a timeline's due records together | It stays open-loop: no record is early or dropped, and latency counts from the due time. But the writer merges those records, so a rate counts records, not requests. With the 5 ms tick, that saves by calculation up to about 6% of the requests at the reference load and 10% at three times that. A generator that lags saves more, so the nodes' load is no longer independent of its lag. |

| Test | Verdict |
|---|---|
| The generator polls after 512 records | The same load. It also offers every overdue record after the run's end. A writer that is behind no longer falls silent, so no scenario tests that by accident. |
| Poisson intervals from a hash | The same distribution, with other times for each seed. A test shows that lag changes no due time. |
| `generator_lag_p99_ms` | It took the lag of a slice's first record, which grouping had made younger than others in it. It now takes the oldest. |
| `ranged_read_detects_corruption_…` | As strict. `corrupt_object` inverts the same bit and keeps the ETag and the metadata. |
| An unreadable stored segment is `unreadable`, not `wrong_bytes` | As strict, since either fails a run. The checker's test expected the old kind, and now covers both. |
| The convergence checker | The limits of 30 and 70 s are unchanged. The check for unused tail objects is stricter about objects that no metadata names. It is **weaker** in that it trusts that metadata, and passes an object whose range is also still on the disk. |
| False 404s in the simulation | Stricter: they now reach catalog polls and starts. |
| `upload_wait_is_the_age_of_the_oldest_segment_…` | As strict about the ages. Its check for no takeover is **weaker**, since the peers cannot write. The preceding tests of a slow store check that with working peers. |
| `batches_and_checkpoints_complete_during_a_merge_step_…` | Slightly **weaker**: it writes nothing while the step holds the compactor's lock. Another test now writes during those steps, and a new one while reads hang. |
| `quiet_timelines_fill_the_whole_memory_…`, `stalled_checkpoints_pause_…`, `follower_of_a_stalled_owner_…` | Stricter. The first needs 360 s instead of 40 and 200. |
| The ownership simulation | The old tests are as strict. The new one of overloaded servers requires only a loaded substitute, not one that has caught up. |
| The others | Renamed, moved or adapted to a signature, with the same assertions. |

## Restored checks

A fourth model, which wrote none of the changes above, reviewed `be77bcf` by reading. Its edit of `wrong_bytes_are_detected_on_every_path` is
**stricter**. The unreadable segment is still checked, with its new kind. The added case is a wrong checksum for the same segment.

That model also restored the three weaker checks. The system passes each, and no other model has reviewed them.

| Check | Now |
|---|---|
| Unused tail objects | The extent must also end at or below the start of the disk's log, and lie within a range that the stored object holds. |
| No takeover during an old backlog | `working_peers_leave_the_lease_…` checks it with peers that can write. |
| Batches during a merge step | 60 further seeds write while the step holds the compactor's lock. |

Seeds from 2^33 write page records, mostly give a page server 4 to 32 KiB for changes, and stall its checkpoints. Every 100 ms they compare its pages with a
replay of the committed log. The first 1,500 pass, with 9,807 pauses and 89 discards. A discard that keeps its replay position fails 6 of the first 200.

## From `d55b094` to `8c4c245`

A fifth model read these changes. No test was deleted. The merge-step test, the tail-object and page checks, `overfill_follower_cache` and the test of
overloaded servers are stricter, and the others are as strict. Scenarios keep their checks, but their store now has priority, so earlier figures are not comparable.

Its findings in the product that remain:

- `compute_roles_digest` omits the server that receives a shard, so a shard can go to one that has just got its exit permit.
- Every catalog load from a bucket needs a successful listing, which grows with the history on a store that ignores `start-after`.
- `Consumer::default()` has a `max_tick_gap` of zero, so its clock never advances.
- Beside a committer of 0.3.0, a late copy of a refused role change can still apply.
- Only the head of a tenant's queue expires, so a session can be overcharged for a while.
