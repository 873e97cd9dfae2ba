# Rolling restart

[Shard roles](shard-roles.md) have since replaced the handover described here.

`scenarios/rolling-restart.toml` restarts a rack every 10 s and a page server every second, without waiting for either.
Its worst stall was 2.0 s on a quiet 32-vCPU machine, and 40.6 s on one with less headroom. The target is 500 ms.

## The 40 s stalls came from the runner

Draining page servers timed out in their catalog commit. The first guesses were contention on the chain and a snapshot
write. Both were wrong: checkpoint requests to unrelated keys also exceeded their 5 s timeout, and the runner's own
progress output stopped for 3 to 4 s after each rack's restart.

The runner hosts the S3 service, and started each node with `fork`, to set the parent-death signal. On a busy machine a
fork of the 1.2 GiB process took about 250 ms. Nodes now start with `posix_spawn` and set the signal themselves. The
service also has 16 threads instead of 4, which had spent 2.5 times as long on the run queue as running. The two changes
were not measured apart. Restart to serving fell from 2.3 and 3.3 s to 0.8 and 1.1 s.

## The 1 to 2 s stalls came from the handover

They followed every rack restart that overlapped a shard move. These causes were found by reading, and were measured
only together.

| Cause | Change |
|---|---|
| A successor waits up to 1 s for a log node that is down, and the predecessor dropped the whole shard at its first fenced stream. | It serves each timeline until that one is taken, for up to 2 s. [Earlier](page-checkpoints.md) this showed no gain, because no log node was down. |
| A replaced owner could not leave a draining source, because log nodes refused its subscriptions. | They accept a former owner for 15 s. Claims still fence it, and its durable positions are still ignored. |
| A restarted log node has no streams, so it attracts all new ones, before the writers have reconnected. | Its heartbeat says that it is recovering, which ranks it last. |
| The predecessor's last checkpoint started a compaction, which deleted the runs under the claim. | A replaced owner does not compact. |
| One failed catalog commit ended the handover, and the server exited after 6 s. | It retries for 20 s, and serves meanwhile. |
| Sessions were never closed, and overlapping restarts left shards with arbitrary owners. | Unused sessions close, and shards return to their first owner. |

| Commit | Worst stall, ms | Failover stall p99, ms | Host CPU wait, s |
|---|---|---|---|
| `d7c6342`, before | 1,991; 2,064 | 803; 803 | 16; 3 |
| `a146519`, after | 1,212; 606 | 594; 138 | 37; 4 |
| `680fd4c`, with scan-free claims, a cheaper load and mimalloc | 242; 248 | 103; 117 | 5; 4 |
| `49c760b`, with glibc | 473; 307; 229 | 169; 123; 124 | at most 43; 1; 2 |

What remains is spread evenly over the run and follows the median delay, so it is CPU scheduling. The machine is 85% to
90% busy. With a quarter of it taken by other work, the same scenario collapsed: 12.8 s stalls and failed appends.

## A new page server took no load

Balancing counted shards, and a new server gets 16 empty ones, so it received only timelines created later. Balancing
now counts timelines.

## With priority for the store service

Single runs of the whole fleet on 32 vCPUs. Times are in ms.

| Scenario | Build | Stall p99 / maximum | Read p99 | Remark |
|---|---|---|---|---|
| `rolling-restart` | `d120f36` | 18 / 65 | 26 | |
| `rolling-restart` | `8c4c245` | 31 / 92 | 51 | Up to 15% steal time in its first 45 s |
| `rack-loss` | Just before `11ea9fa` | 17 / 57 | 29 | Another fleet used the disk |
| `rack-loss` | `8c4c245` | 9,044 / 17,039 | 8,585 | 24,195 rejected appends, 15,053 late deliveries |
| `rack-loss` | `d0ad6a8` | 3,441 / 3,981 | 3,523 | Calm stall 10. Undiagnosed: a regression after `d120f36` is not excluded. |

In the `rack-loss` run of `8c4c245` the kernel took 93% of all processors from the nodes' start, before any load, and at least 48% until its end. The calm stall was 12.5 s.
No profile was taken, so the cause is unknown. The next four runs of that binary did not show it.

In both rolling restarts `view_rebuild_ms` was about 10 s, against 0.9 s in `source-loss-broker-down`. That is undiagnosed.
