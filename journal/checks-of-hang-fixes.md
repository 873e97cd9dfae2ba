# Checks of the fixes for hangs

## Model testers of `23620fbd`

Each worked for 45 to 60 minutes on a machine with a load average of 110 to 450. No history check found a wrong byte.

| Part | Finds | Runs that found nothing |
|---|---|---|
| The core, and the changes for speed | Three stalls of commits, all from those changes. One's control failed too, in 2 of 6 runs | 7 of 12 history checks were clean, two failed on changed interfaces, and three had page reads that timed out with the mock store. 7 runs of the hibernation fuzzer |
| Clients and PostgreSQL | Five: a repeated DDL statement that is lost, two backups that cannot recover, and two failures of logins | 48,000 rows under faults, 21,800 appends through gateways, eight events under Patroni |
| The operator's tools | Six: three about repairs, two about recoveries, and a name that a failover denies | Six upgrades from 0.6.0 under faults, and 104 restores of live backups |

## Model testers of the fixes

Two read the fixes up to `aa9291ad` for 20 minutes, and tried them on a debug build. They found eight bugs: three regressions in the PostgreSQL connector, two in log nodes, and three incomplete fixes.
Seven are fixed, and manifest parts of 0.6.0 remain a known issue.

A third tried the later commits on a release build, and reran 14 testers' scripts, of which only that known issue's failed. It found that a reused label keeps an interrupted backup's `end-of-` hold, because `create_hold`
returns a lower hold unchanged, and that [small segments](bug-small-segments-slow-other-tenants.md) still slow others. Both are open and have no test. The archive of 462,000 deleted ids was whole on MinIO, and 0.6.0 read it.
No tester has run the fixes for a stuck shard, for an awaited catch-up and for the first commit's timeout.

They judged these changed tests less strict:

| Test | What it lost |
|---|---|
| `large_appends_are_buffered_while_log_files_have_to_be_filled`, `merges_keep_the_parts_few_and_cost_in_proportion_to_the_changes` | Their bounds grew with the manifest's second copy |
| `time_before_a_branchs_creation_is_looked_up_in_its_parent` | It waits for the answer that it required at once. That rule gave the wrong answer |
| `replica_without_a_link_offloads_beyond_its_disk_budget` | It is new, failed 3 of 12 runs, and then began to wait out a refused append. The node was changed too |
| `dead_nodes_are_remembered_and_removed_ones_forgotten` | It expects NaN, the gauge's new value |
| `segments_in_an_archive_storage_class_expire_by_age` | Its fault is S3's 403, no longer a 503. No test of processes shows `expiry_stalled` |
| The clients' slow link | It has 6 to 12 ms for each KiB instead of 60, and counts no reconnections |
| Usage beside a dead node | It pauses the peer. The crash remains a known issue |
| `corrupt_block_is_repaired_from_a_peer_without_a_new_generation` | It damages the block again, so a repair that is only sometimes counted would pass |
| The outage of the name service | It tolerates a transient isolation |

The cases of the chart's rollout and of its removed id now pass at their first look at the chart, so they show nothing.

## Cases

All ran once on a release build of `bde08b54`, about 25 at a time.

| Cases | Pass | Others |
|---|---|---|
| Lost data | 31 of 32 | A set-up that `timeline delete` refuses |
| Wrong answers and security | 26 of 26 | |
| Limits | 15 of 15 | |
| Hangs and other promises | 34 of 36 | The rejoin lacks its documented flag, and Patroni's waits for a stream that the configuration forbids |
| Bugs of earlier releases | 198 of 205 | Four known issues, two outdated set-ups, and `idle-standby-traffic`, whose standby wrote one whole segment in its 10 s. That is untraced, and three repetitions passed |

## Leads

- A fill of 400 MiB without a fault twice took over 60 s, and 12 to 28 s in eleven repetitions.
- Busy replicas delayed the rebuild of idle ones by 50 s. After a wipe and a reboot, replicas stayed unverified for 20 to 60 s, against 30 to 35 s on 0.6.0.
- One saturated scenario had uncommitted appends 90 s after its faults.
- The recovery of about five timelines with pages and gaps took 113 s.
- `init --name` may accept a diverged standby, because it skips the start record.
- With the chart's `count: 1`, the disruption budget probably blocks the eviction of an unready pod.
- A corrupt `manifest` of an earlier release on all three nodes stopped some timelines with `log_lost`.
