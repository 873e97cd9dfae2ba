# An append on a full file system timed out without the cause

Known from the journal, and reproduced by a model tester of the known bugs.

**Symptom.** In 2 of 9 runs on btrfs volumes that another program filled, the error said only that appends were delayed.

**Cause.** From reading: a recent offload turned the refusal, which names the cause, into backpressure, which does not.

**Fix.** While the node reports `disk_filled`, offloading does not count as progress. The fault did not show in the one run before
the fix, so the later passes prove little.

**Cost.** None was found.

**Tests.** `offloading_does_not_count_as_progress_while_other_files_fill_the_disk`.
