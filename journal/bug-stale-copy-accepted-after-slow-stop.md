# Log nodes accepted an outdated copy after a stop beside a slow store

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The store did not answer during the stop. All nodes then served on a copy without their trimmed segments.
- **Cause:** The final write counter had 1 s, and its failure was silent. The copy had the previous counter.
- **Fix:** The disk records the node's last cross-checked segment without the store, and a start looks for it. The final counter has
  5 s, and its failure is logged. A node that has neither uploaded nor cross-checked a missing segment still starts.
- **Cost:** A stop during a store outage takes 4 s longer.
- **Test:** `node_that_could_not_write_its_final_counter_refuses_a_copy_without_its_last_segment`.
