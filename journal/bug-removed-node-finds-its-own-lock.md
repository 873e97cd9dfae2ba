# A removed node exited on its own lock instead of reporting lost commits

**Found by.** A model developer, in a test run on a loaded machine.

**Symptom.** After a warm restart, a removed node exited with "locked by another process" and did not compare its replicas.

**Cause.** It reopened `data_directory` before the last incarnation's writer thread had dropped the log store.

**Fix.** For 30 s after it learns of its removal, the node retries a locked directory.

**Test.** `warm_restart_of_a_removed_node_reports_the_commits_that_only_it_holds` failed once this way. No process test forces the race.
`locked_data_directory_is_retried_only_after_a_removal` passes its errors to the reopening loop, and fails without the retry. The other causes of
a reopening, corruption and a full disk, drop the log store before they report their error.
