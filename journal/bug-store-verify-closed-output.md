# `store verify | head` exited with 0 beside missing segments

- **Found by:** a model tester of the clients.
- **Symptom:** With 200 of 200 segments missing, the exit code was 0.
- **Cause:** Printing a problem returned `OutputClosed`, which counts as success. The broker benchmark had the same order.
- **Fix:** Both commands decide their result independently of their output.
- **Cost:** None.
- **Test:** `failed_verification_has_exit_code_1_with_a_closed_output`. The benchmark's order has no test.
