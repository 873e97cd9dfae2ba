# `helm upgrade` stops a second replica while another log node is down

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** With pod 1 down, pod 3 is deleted, and appends fail. No Kubernetes ran: the tester followed its controller's source.

**Cause.** With `podManagementPolicy: Parallel`, a rollout waits only for higher ordinals, and ignores the disruption budget.

**Fix.** The sets use `OnDelete`, and a small Deployment evicts their outdated pods. The API server checks each eviction against the disruption budget.

| Rejected | Why |
|---|---|
| A `pre-upgrade` hook | It misses a pod that fails during the rollout, and refuses the upgrade that would repair one. |
| `OrderedReady` | The first pod never passes `/rolloutz` without its peers, so a stopped fleet could not start. |
| Evictions by a hook's Job | A large fleet outlasts Helm's timeout, and `kubectl rollout restart` would do nothing. |

**Check.** An API server and a controller manager of 1.34.3 ran both charts, with no kubelet: a script set the pods' conditions. With pod 1 unready, the old chart's upgrade deleted pod 3.
The new one, under its own Role, replaced only pod 1, and the others in turn once all had been ready for 10 s. With two unready pods it evicted none.

**Wrong guess.** I expected `rollingUpdate: null` to remove the old strategy's defaults in any upgrade. Under server-side apply, which is Helm 4's default, the API server refuses the change. That one upgrade needs `--server-side=false`.

**Cost.** One more pod, a Role that may evict pods, and `curl` and `jq` in the image. `helm upgrade --wait` no longer follows the rollout.

**Test.** `check_chart_rollout` in `.ci/steps/check_chart.sh`, with a mock of the API. It fails on the old chart's strategy.
