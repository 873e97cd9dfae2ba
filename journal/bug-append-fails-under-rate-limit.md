# An append timed out while it was committing

**Found by.** A model tester of the clients.

**Symptom.** `timeline append` of 8 MiB at 512 KiB/s failed after 10 s with "no quorum".

**Cause.** The timeouts of `wait_for_commit` and `submit_data` covered the whole wait.

**Fix.** Both restart at each commit of the timeline.

**Cost.** A caller that needs a fixed limit adds its own timeout.

**Test.** `log_client::timeouts::appends_outlast_the_timeout_while_their_timeline_commits`.
