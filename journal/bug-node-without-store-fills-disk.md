# A log node without the store fills its disk (open)

- **Found by** a model tester that reviewed the core.
- **Symptom.** The store denies one log node while its peers upload and trim. That node reaches its retention limit and refuses appends.
  If a peer then stops, their timelines commit nothing until the peer or the store returns. Version 0.4.0 keeps committing.
- **Cause.** A replica trims only what it has seen in its own store. This is a cost of the fix in `bug-shared-bucket-copy-trims.md`.
- **Why it stays.** In one run, the peers upload to the bucket that denies the node. In another, they upload to a copy of it. The node gets
  the same denials and the same messages in both. In the second, a trim destroys the last bytes from which the original can be
  completed. Without a trim, a finite disk fills.
- **Rejected.** Trimming up to the peers' `start_lsn` at the limit, which loses those bytes in the second run.
- **Changed.** `timeline status` blamed the broker. It now says that the node must compare its segments with its store, or catch up.
  `status` already reported `store_failing`.
- **Tests.** `known_issue_replica_without_the_store_fills_its_disk_and_leaves_the_quorum` and
  `trimming_names_the_step_that_a_lagging_replica_awaits`.
