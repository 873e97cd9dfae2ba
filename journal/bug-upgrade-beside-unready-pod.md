# `helm upgrade` stops a second replica while another log node is down

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** With pod 1 down, pod 3 is deleted, and appends fail. No Kubernetes ran: the tester followed its controller's source.

**Cause.** With `podManagementPolicy: Parallel`, a rollout waits only for higher ordinals, and ignores the disruption budget.

**Open.** No fix has been tried. A `pre-upgrade` hook, or `OnDelete` with evictions, could prevent it.

**Test.** `known_issue_chart_rolls_out_beside_an_unready_pod` reads only the templates, because CI has no Kubernetes.
