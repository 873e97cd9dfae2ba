# Kubernetes, and the probe for a rollout

## Problem

A rollout that waited for `/readyz` stalled commits for 4.3 s, because a rebooted node is ready before its replicas count toward a quorum.
Waiting for three gauges gave 38 ms, but an HTTP probe cannot do that. The options were argued, and only the chosen one was [timed](#measurement).

## The probe

| Option | Verdict |
|---|---|
| Make `/readyz` wait for the replicas | Rejected. After a stop of all nodes, a script that waits for one before it starts the next would hang. |
| A path that follows the gauges | Rejected. Another node's fault would make this one unready. |
| **`/rolloutz`, which stays 200 once the gauges have been 0 after a start** | Built. It also waits 3 s, in which a node learns of its lag. |

## The chart

| Option | Verdict |
|---|---|
| A StatefulSet for each zone | Rejected. An upgrade would restart three replicas at once. |
| **One set for each role, with the rack from the pod's zone label** | Built. It needs Kubernetes 1.35, and [a sidecar](bug-pods-share-keys.md) to keep a pod's container from the keys of its whole role. |

An API server of version 1.34.3 accepted the manifests with strict validation. The image was not built, and no pod ran.

## Measurement

The target is no commit over 100 ms. The bench `operations` stops each log node and page server with SIGTERM, deletes a log node's runtime directory, and starts it 4 s later.
It used a release build of `b0e24406`, 50,000 idle timelines and a machine with a load average of 75 to 150. Each figure is one rollout's worst commit, in ms.

| Busy timelines | Data | Waits for `/rolloutz` | Waits for `/readyz` |
|---|---|---|---|
| 200 | In memory | 8, 29 | 35, 21, 9 |
| 6,664 | In memory | 41, 12, 16 | 49, 15, 16 |
| 200 | On a disk shared with compilers | 34, 103, 1,294 | |

- **The control no longer stalls.** I expected seconds with `/readyz`, so these runs show that the rollout meets the target, and not that the probe is why.
  Idle replicas now reconcile by group, and the active ones probably finish while the next node drains. The probe still covers a node with more to catch up.
- Both misses fell in the start of a page server, which is in no commit's path, and a calm period on that disk had 136 ms. I take them for stalls of the disk, but did not
  record its latency. The target is unmeasured with a disk for each node.
