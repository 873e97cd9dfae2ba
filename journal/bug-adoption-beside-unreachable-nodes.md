# `store adopt` takes an unreachable node for a stopped one

- **Found by** a model tester of the operator's tools.
- **Symptom.** The command ran on a machine that reached the store but not the running nodes, and succeeded. The nodes kept uploading to the retired store and trimming, so the adopted one lacked those segments.
- **Cause.** Any failed connection counted as a stopped node. A running node notices a retirement only at its check each minute, and nothing was compared after the retirement.
- **Fix.** The stores are compared again after the retirement, and before the new one becomes writable. Unless every node has refused the connection, the command waits 75 s in between.

| Option | Verdict |
|---|---|
| Refuse beside an unreachable node | Rejected. A stopped pod has no name, so no move on Kubernetes could pass. |
| Replace the old store's marker, which every upload reads | Rejected. The record needs the new marker's fingerprint, so an interruption would leave a store that cannot be retired again. |
| Read the record with every upload | Rejected. It doubles the reads of the identity, and nodes of 0.6.0 would not do it. |

- **Cost.** Twice the listings, and 75 s on Kubernetes. A refusal after the retirement leaves both stores read-only until the operator has copied the difference.
- **A paused node.** One that was also paused for all of the 75 s uploaded to the retired store, and trimmed, before its overdue check. A write now counts only if the record was read as writable at most
  70 s before, so it has either reached the second comparison or counts for nothing. A node whose checks are on time sends no further request. That age is monotonic time, which a suspended virtual machine may not count.
- **Tests.** `adoption_refuses_a_copy_that_lacks_a_write_from_just_after_the_retirement`, `upload_of_a_node_that_missed_the_retirement_does_not_count`.
