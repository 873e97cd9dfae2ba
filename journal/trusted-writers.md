# Replicas believe their writer

## Problem

Version 0.5.0 let a tenant run elections and announce commits, and had the replicas check each step among themselves. In three alternating runs of
`rack-loss.toml`, the stall p99 was 53 to 76 ms on 0.4.0 and 643 to 3,424 ms on 0.5.0. Switching off only the acknowledgements between replicas took
log nodes from 17.8 to 14.7 cores. Eight known issues came from the defence, four of them with correct writers, and it still missed some false messages.
A replica had seven notions of "committed".

## Options

| Option | Result |
|---|---|
| Keep the defence, and skip it in terms that a gateway has won | Recovers the processor time, and deletes nothing. Two commit paths would need tests forever. |
| Delete the acknowledgements, and keep confirmation, signed votes and commit evidence | Ends the four issues of correct writers. The rest protects only against a writer that can already corrupt its timeline. |
| Refuse a tenant's votes, elections and appends, and delete all of it | Chosen. The false message cannot be sent, so no state has to describe it. |

## What remains of "committed"

| Name | Why it is needed |
|---|---|
| `commit_lsn` | What the replica serves, uploads and never truncates |
| `observed_commit` | The highest commit known anywhere, which detects the loss of two disks. `catch_up_target` is its value one sweep earlier. |
| The `commit_lsn` of buffered appends | A claim beyond the log. It is not stored, because one invalid request would then stop the timeline. Dropping it would hide a double loss that only the writer has reported. |

## Audit of a tenant's requests

| Request | Effect |
|---|---|
| `vote`, `elected`, `append`, `reserve` | Refused, unless the tenant is in `trusted_tenants` |
| `fetch`, `lease`, `uploaded`, `lost_lsn`; `reset_witness_lsn`, `accept_damage` | Only for peers; only for unrestricted clients |
| `recover`, `subscribe` | Can start a catch-up or a tail recovery, which the replicas run. The term is limited to one that is promised. |
| A report to the broker | Only a consumer's certificate can report, and never as a log node. A replica takes no commit from an external consumer, and a false checkpoint trims only what is uploaded. |
| The same, by a consumer's certificate with the id of a page server | Would count as that server's commit. The manual requires distinct ids, and `certs create` refuses a shared one. |

The refusal travels as `malformed` with a qualifier. As `permission_denied`, a client of 0.5.0 would replace its text, which names the remedy.

## Beside 0.5.0

A replica of 0.5.0 believes its writer as soon as one peer's heartbeat lacks `accepts_flushed`, and confirms an election from plain states. It needs no code here,
except that `forwarded` still decodes: a client of 0.5.0 can relay one, and would otherwise lose its session.

A stored withheld range could have been dropped at the start, because a peer has trimmed it. That would delete what may be the last copy after a restore of the
bucket, on no positive evidence. It is refused to readers until it has matched the store instead. A stored `witnessed_lsn` within the log may be a claim that 0.5.0
had not believed, and is lowered to `commit_lsn`.

## Costs

- A trusted writer that lies can corrupt its own timelines. The fault model says so.
- A replica that reaches neither a peer nor a broker no longer trims. Clients used to forward its peers' positions.

## A wrong guess

The metadata write every 5 s looked like a part of the defence, because its comment named only the comparison after a crash. It was deleted, and every simulation test
passed. It also stored `commit_lsn`: see [unreadable bytes](unreadable-bytes.md).

## Measurements

`rack-loss.toml` at full size, on an otherwise idle machine with 32 cores, in alternating runs. The two series ran on different machines.

| Series | Build | Log node cores | Stall p99, ms |
|---|---|---|---|
| 1 | 0.4.0 | 12.6, 12.6, 12.9 | 33, 71, 53 |
| 1 | `ec306631`, with a saturated load generator. A third run filled the disk with the files of earlier ones. | 14.2, 14.1 | 101, 131 |
| 2 | 0.4.0 | 12.06, 12.27, 12.27 | 20, 26, 36 |
| 2 | `87ba176f` with no deferral, which saves `commit_lsn` every 5 s | 12.67, 12.31, 12.83 | 53, 24, 34 |
| 2 | `87ba176f`, which defers that save by 45 to 80 s while the writer continues | 12.39, 12.74, 12.35 | 42, 42, 24 |

The first series suggested 1.5 more cores than 0.4.0, and the saves were the main suspect: up to 120,000 a second beside 900,000 appends to replicas.
The second found 0.4 cores on average, and the deferral gained 0.1, which is within the spread of the runs. It was removed again, because it leaves a crashed
replica an older `commit_lsn` for no proven gain.

Six log nodes were sampled for 10 s in each run of 0.4.0 and of the deferral. Neither MD5 nor the tagged encoding is among the 28 most expensive functions, and
none stands out against 0.4.0. What explains the first series is unknown: besides the machine, the later build has no detachment and no digests.

Tests: `tenants::`, `faulty_tenant::`, `no_single_request_of_a_trusted_writer_disables_a_timeline`, `previous_disks::`,
`previous_replica_elects_commits_and_serves_beside_one_and_two_upgraded_ones`.
