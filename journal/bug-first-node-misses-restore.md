# A cluster's first log node missed the restore of an early backup

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has it too.
- **Symptom.** A new cluster was backed up, and restored 65 s later. Its first node reported only `segment_missing`, never `wrong_store`.
- **Cause.** A check without any verifier left its write counter pending, so the next one wrote the value that the backup already had.
- **Fix.** That check saves its counter too. It costs one write to the disk.
- **Test.** `first_node_of_a_cluster_writes_a_new_counter_with_each_check`.
