# A warm restart undoes a readmission by both peers

**Found by** a model tester of the core.

**Symptom.** During a store outage, an excluded node returns beside both peers, and one of them then fails. The timeline commits until the returned node restarts.

**Cause.** `Readmission::confirmations` exists only in memory, so `restore_admission` starts without any.

**Fix.** The node keeps the confirmations in `readmission.json`. Each names the peer's disk generation and this node's generation, so an old file admits nothing falsely. The write follows that of the node's
metadata: a peer's status comes after the generations that it knows, and one of those may void another peer's confirmation.

| Option | Verdict |
|---|---|
| A field of the node's metadata | Rejected on paper. It needs a format level, so the fix would wait for `cluster upgrade`. |
| Raise `catalog_epoch` once all peers have confirmed | Rejected on paper. It would admit the replicas of later timelines with other peers, and a fleet with one dead node would never get there. |
| **A file that 0.6.0 ignores** | Built. |

**Mistake.** A model tester found that the file was missing from `is_own_name`, so a data directory with it counted as shared, and was no longer made private.

**Cost.** A few synced writes of a small file for each return. Nothing waits for them, so a crash within that time equals one before the return.

**Tests.** `warm_restart_keeps_a_readmission_without_the_store`, `confirmations_are_restored_only_for_their_node`, `file_does_not_make_its_directory_count_as_shared`.
