# A warm restart undoes a readmission by both peers

**Found by** a model tester of the core.

**Symptom.** During a store outage, an excluded node returns beside both peers, and one of them then fails. The timeline commits until the returned node restarts.

**Cause.** `Readmission::confirmations` exists only in memory, so `restore_admission` starts without any.

**Open.** The confirmations must be stored with the node's metadata while the catalog lacks the epoch, which changes a stored format.

**Test.** `known_issue_warm_restart_forgets_a_readmission_without_the_store`.
