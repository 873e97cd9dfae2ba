# Store checks of empty timelines continued after their verification

- **Found by** a model tester who reviewed [the store check](bug-disk-loss-restarts-stored-timeline.md), of which it is a regression.
- **Symptom.** A new disk with 5,000 empty timelines still sent 300 store requests a second, 20 s after all were verified.
- **Cause.** Each check was a task that waited for one of 16 permits, and nothing cancelled it.
- **Fix.** The core queues the checks instead, and starts one only if the replica still needs it. That costs nothing.
- **What remains.** A check takes 19 requests and a second. After the loss of all three disks, 4,227 of 5,000 empty replicas were unverified after 30 s.
  No fix was built: a higher limit would multiply the load on the store, for a fault outside the model.
- **Tests.** `verified_replica_starts_no_queued_store_check`, `known_issue_empty_timelines_wait_for_store_checks_after_the_loss_of_every_disk`.
