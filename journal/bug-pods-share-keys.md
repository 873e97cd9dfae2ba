# A pod of the Helm chart can read the keys of its whole role (open)

**Found by.** A review of the manual's caveats.

**Symptom.** Whoever controls one log node's or page server's container can act as any other of that role. All gateways have one key.

**Cause.** A StatefulSet has one template, so its volume projects every identity's Secret.

**Why it is open.** A mount with `subPathExpr` shows only the pod's own directory, but Kubernetes does not update such a mount, so a renewed certificate would never arrive and would expire. One StatefulSet for each node would restart all replicas at once in an upgrade. A sidecar that copies one directory would work, but no cluster was available to test it, and it was not built.

**Test.** `known_issue_pod_of_the_chart_mounts_the_keys_of_its_whole_role`, which reads the template.
