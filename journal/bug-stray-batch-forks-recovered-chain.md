# A batch beyond every node's version forked the recovered chain

- **Found by:** a model tester of the operator's tools, by reading.
- **Symptom:** Shown in a test of the store library: the recovered chain ended below a batch that a process had stored after the
  restore. A later commit would precede it with another id.
- **Cause:** The recovery extended the chain only beyond the versions that the log nodes knew.
- **Fix:** It extends the chain to the last listed batch, and joins it.
- **Cost:** One listing of the batches.
- **Test:** `recovery_joins_a_batch_beyond_the_version_of_every_node`.
