# A node on a retired store denied live timelines

- **Found by** a model tester of the operator's tools.
- **Symptom.** A removed node still ran when the bucket was moved. Clients that had its address were told that a live timeline did not exist, and got outdated listings and policies as current.
- **Cause.** The node confirmed the end of the chain in its own store. The marker that accompanies each read shows a copy, but a retirement is only in the identity's record.
- **Fix.** The read that confirms the end also checks the record.
- **Rejected.** Failing while the node's writes are suspended leaves the minute until its next store check.
- **Cost.** Two more small reads for each confirmation, beside its listing. Concurrent confirmations share them.
- **Test.** `process_on_a_retired_store_confirms_no_catalog`.
