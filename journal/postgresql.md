# Carrying PostgreSQL's WAL

## Problem

An unmodified PostgreSQL must commit through walbroker, and recover every acknowledged transaction from a base backup.
Its recovery treats almost any failure of `restore_command` as the end of the log, and then opens for writes.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does the log end? | A bound from a verified quorum, then a wait until a commit LSN covers it. | One replica's commit LSN: a writer that crashes after an acknowledgement never announces it. An election: it would fence the primary at every poll of a standby. |
| How does a failure differ from the end? | Exit code 200 for every failure, usage errors included. PostgreSQL aborts above 125. | A shell wrapper that maps codes: forgetting it loses data silently. |
| Whose WAL does a timeline hold? | The id contains the system identifier and the PostgreSQL timeline. | A catalog field: a format change for one client. The first page header: absent from a new timeline. |
| Has the primary diverged? | Each connection receives up to 64 KiB again and compares it. | Identity alone: a restored disk snapshot keeps it. |
| Who reports durability? | `archive_cleanup_command`, which runs after each restart point. | A process that polls the standby: another service and another password, for precision that trimming rounds away. |
| Which protocol library? | `postgres-protocol` for messages and SCRAM. | `pgwire-replication` is a client for logical replication. |

The comparison of 64 KiB and the role of `archive_cleanup_command` were later replaced: see
[failover](postgresql-failover.md).

The first version opened the timeline before it compared WAL, so a diverged primary would have fenced a healthy one
and then exited. Ingest now compares first, on a stream without the slot.

The tests pass with PostgreSQL 15.18 and 18.6. Three deliberate faults, applied in one build, each failed a test:

| Fault | Result |
|---|---|
| `restore-wal` omits the incomplete segment | Recovery had 3,407 of a client's 4,212 acknowledged transactions. |
| Failures exit with 1 | The server kept running without a quorum instead of aborting recovery. |
| The reader accepts the quorum's commit LSN without waiting | It returned LSN 0 after LSN 6 was acknowledged. |

## Throughput: below the target

The target is the TPS of `ANY 2` of three `pg_receivewal --synchronous`. These are alternating runs of
`cargo bench -p walbroker --bench postgres -- --seconds 4` at dd2de95, with PostgreSQL 15.18 and everything on one
disk. Other work kept the 32-core machine at a load average of 140 to 240.
An idle machine at 746fbe5 gave ratios of 0.74 to 0.80.

| Clients | `pg_receivewal`, TPS | walbroker, TPS | Ratio of medians |
|---|---|---|---|
| 1 | 238, 313, 368 | 181, 208, 223 | 0.66 |
| 8 | 1,496, 1,663, 1,395 | 1,249, 912, 998 | 0.67 |
| 32 | 2,565, 2,595, 2,630 | 2,198, 2,513, 2,011 | 0.85 |

## Where a commit's time goes

`perf record -e raw_syscalls:sys_enter,raw_syscalls:sys_exit,block:block_rq_issue` traced one pgbench client for 0.8 s
per row, at d7c6342. Cells are medians of 131 to 168 commits, in µs, from the end of the primary's own sync to its reply.
The sync is the one that completes the quorum. The load average was about 180, which inflates every wake-up.

| Standby | Until the sync starts | The sync | After the sync | Syncs that wrote metadata |
|---|---|---|---|---|
| `pg_receivewal` | 297 | 656 | 201 | 73% |
| walbroker | 704 | 814 | 580 | 86% |
| With zeros written ahead | 824 | 624 | 624 | 76% |

So about four fifths of the gap lay outside the sync. The path has six thread wake-ups (ingest, log node, disk thread,
log node, ingest, WAL sender), where `pg_receivewal` needs two. The commits that were read call by call had one write per
log node and no wait on a timer, so pacing did not delay them.

The rest may be the file: `pg_receivewal` fills a segment with zeros, while a new log file is only allocated, and the
first write to each block must sync the inode. Commit `7b433fe` wrote 256 KiB of zeros ahead of frames up to 8 KiB.
Median and range of six alternating runs of 1 to 2 s, each on a new cluster, at a load average of 106 to 132:

| Clients | `pg_receivewal`, TPS | walbroker, TPS | With zeros written ahead, TPS |
|---|---|---|---|
| 1 | 382 (277 to 405) | 305 (227 to 336) | 279 (203 to 322) |
| 8 | 1,878 (1,752 to 2,174) | 1,586 (1,383 to 1,813) | 1,654 (1,533 to 1,857) |
| 32 | 3,428 (2,879 to 4,206) | 3,053 (2,847 to 4,504) | 3,257 (2,814 to 3,627) |

That is within the noise, as were three earlier runs, so the next commit removed it. Most syncs still wrote metadata,
probably because ext4 without a journal also syncs a changed modification time. A quiet machine, or a file system with a
journal, could give another result.

An earlier trace showed three commit announcements leaving before the confirmation to PostgreSQL, because tokio polls the
main future only after all ready tasks. Ingest is now a task. Five alternating pairs of 2 s, at a load average up to
360:

| Clients | Main future, TPS | Task, TPS |
|---|---|---|
| 1 | 129, 147, 139, 157, 146 | 136, 158, 154, 159, 147 |
| 8 | 370, 489, 423, 471, 600 | 450, 467, 523, 505, 504 |

That is about 5% with one client, and within the noise with eight.

At 7984d25 a log node writes small batches on its loop, and an announcement waits 2 ms for an append to carry it. `perf trace`
then showed no thread hand-off, and four wake-ups (ingest, log node, ingest, WAL sender) against two. A fifth occurs when the
two acknowledgements arrive apart. Each log node makes three non-blocking `epoll_wait` calls before its read, and the profile is
flat. Of 348 writes, 340 also wrote metadata, as did 270 of 294 syncs of `pg_receivewal`. Log files have since been filled with zeros.

Three alternating runs of 3 s at 78e3383, at a load average of 110 to 205, remain below the target of 1.0:

| Clients | `pg_receivewal`, TPS | walbroker, TPS | Ratio of medians |
|---|---|---|---|
| 1 | 104, 118, 111 | 80, 143, 104 | 0.94 |
| 8 | 855, 633, 630 | 592, 567, 433 | 0.90 |

Not tried: polling in ingest would save two wake-ups, at the cost of a core for each busy database.

A later trace of one client, at `3e598dd` on four cores of a busy machine, found no thread hand-off and no timer on the path. One commit, in µs
from the end of the primary's sync:

| Step | Ends at |
|---|---|
| The WAL sender has sent the record | 65 |
| Ingest has woken, and sent it to three log nodes | 196 |
| The second log node starts its write | 256 |
| That write is durable | 514 |
| Ingest has woken, and sent the confirmation | 668 |
| The backend has woken | 753 |

Ingest spends about 20 µs in each direction outside system calls. The rest of the two extra hops is wake-ups and socket calls, so nothing in
ingest was changed. Two costs lie elsewhere. The delay of an announcement did not restart when an append carried the commit, so three more
messages followed this one, until `e566bc5`. And a run of 3 s on a new cluster writes much of its log to the [first file](commit-path.md), which is not filled
with zeros, whereas `pg_receivewal` fills each segment.

Alternating runs of 8 s after `e566bc5`, on four cores and a disk that other work shared, remain below the target. Their spread hides any effect of the first file.

| Clients | `pg_receivewal`, TPS | walbroker, TPS | Ratio of medians |
|---|---|---|---|
| 1 | 288, 293, 342 | 213, 247, 391 | 0.84 |
| 8 | 1,832, 1,050, 2,365 | 1,338, 1,611, 1,924 | 0.88 |
| 32 | 2,470, 2,969, 2,606 | 2,515, 2,900, 2,075 | 0.97 |
