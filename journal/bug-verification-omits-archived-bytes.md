# `store verify` and forks trust archived bytes that the store has lost

- **Found by** a model tester of the operator's tools.
- **Symptom.** The store lost an idle timeline's partial segment. `store verify` passed, and a new branch was unreadable beside its intact parent.
- **Cause.** `archived_lsn` was meant only to end the archival. Forks came to rely on it, and the replica's state did not report it.
- **Fix.** The state reports it, and `store verify` checks up to it. A fork counts only bytes that a fork's task has found or stored in the last minute. Its comparison stores
  a lost range again. `store verify` requests that for each gap, so its next run passes.
- **Rejected.** Lowering `archived_lsn`. It is stored, also for hibernating replicas, and nothing would tell the replica when to lower it.
- **Cost.** The first fork in a minute reads the archived part of the incomplete segment, before its PUT. A replica of 0.6.0 reports and compares nothing.
- **Tests.** `verification_names_lost_archived_bytes_and_has_them_stored_again`, `fork_stores_lost_archived_bytes_again`.
