# `store verify` ignored offloaded bytes

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It succeeded on a bucket without `tails/`, although 20 MB existed nowhere else.
- **Cause:** It checked only segments and checkpoints, and no report named a node's tail objects.
- **Fix:** `GetNodeHealth` lists them on request. The command checks each object's size and last block, asks again to rule out a
  concurrent deletion, and names each affected timeline. It also names every timeline whose checkpoint is behind.
- **Cost:** The command fails while a log node runs 0.4.0, which cannot list its tails.
- **Test:** `verification_names_the_timeline_of_a_missing_or_truncated_tail_object`.
