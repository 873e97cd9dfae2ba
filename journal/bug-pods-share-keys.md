# A pod of the Helm chart can read the keys of its whole role (partly open)

**Found by.** A review of the manual's caveats.

**Symptom.** Whoever controls one log node's or page server's container can act as any other of that role. All gateways have one key.

**Cause.** A StatefulSet has one template, so its volume projects every identity's Secret.

**Fix.** Only a sidecar mounts that volume. It copies the pod's own files into memory every 2 s, and the node's container mounts that copy read-only.

**Rejected.** Kubernetes does not update a mount with `subPathExpr`, so a renewed certificate would never arrive. One StatefulSet for each node would need a disruption budget and a rollout across sets, and new volume claims.

**Cost.** A container with 32 MiB and 0.05 processors in each pod. An API server accepted the manifests, and the script ran by itself, but no kubelet has run them together.

**What remains.** Root on a pod's machine reads all Secrets that the pod names. Gateways share one key, because the pods of a Deployment have no stable name from which to choose one.
As a StatefulSet they would have one, but Kubernetes would not replace the pod of a dead machine, and the change of kind would stop all gateways at once. Brokers have only one identity in any deployment.

**Tests.** `check_chart_keys` in `.ci/steps/check_chart.sh`, and `known_issue_gateways_of_the_chart_share_one_key`.
