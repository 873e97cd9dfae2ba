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
- **Not covered.** An unreachable node that is paused, or cannot complete its check, for all of the 75 s can still upload to the retired store. `store verify` lists those segments, before the old bucket is deleted.
  `known_issue_node_that_missed_the_retirement_uploads_to_the_retired_store` shows the upload with a node's store client, without the wait. In a resumed process, the overdue check races with that upload.
- **Test.** `adoption_refuses_a_copy_that_lacks_a_write_from_just_after_the_retirement`.
