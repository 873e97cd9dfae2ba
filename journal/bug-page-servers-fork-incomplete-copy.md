# Page servers forked the catalog of an incomplete copy

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The log nodes refused the copy, but the page servers registered on it. After the second copy the chain was broken,
  and the old bucket was refused too.
- **Cause:** A start went on when no verifier answered, and a page server has no history of its own.
- **Fix:** A page server waits until its write counter is cross-checked. A log node with new store settings verifies nothing until
  it has found its own history there.
- **Cost:** A page server does not start while no log node with store access answers, or after a move until over three quarters of
  the log nodes run.
- **Test:** `page_server_does_not_register_on_a_copy_that_the_log_nodes_refuse`.

For a log node with an empty disk, see [bug-empty-disk-forks-copy](bug-empty-disk-forks-copy.md).
