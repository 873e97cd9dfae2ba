# Kubernetes, and the probe for a rollout

## Problem

A rollout that waited for `/readyz` stalled commits for 4.3 s, because a rebooted node is ready before its replicas count toward a quorum.
Waiting for three gauges gave 38 ms, but an HTTP probe cannot do that. Every option below was argued, and none was timed.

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
| **One set for each role, with the rack from the pod's zone label** | Built. It needs Kubernetes 1.35, and each pod can read the keys of its whole role. |

An API server of version 1.34.3 accepted the manifests with strict validation. The image was not built, no pod ran, and the commit latency of a rollout is unmeasured.
