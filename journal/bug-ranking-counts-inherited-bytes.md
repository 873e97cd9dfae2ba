# `timeline top` counted a branch's inherited bytes as lag

**Found by.** A review of the known bugs.

**Symptom.** A branch at LSN 1,000 with one byte of its own had an upload lag of 1,001, also in the fleet's lag gauges.

**Cause.** A branch's `uploaded_lsn` and `start_lsn` begin at the fork's segment, and reports lack the fork.

**Fix.** A replica's registration has the fork, below which no lag counts. It never changes, so the reports themselves stay as they were. An older broker ignores the field.

**Cost.** 8 bytes for each registration in a broker and in its client.

**Test.** `ranking_counts_only_the_own_bytes_of_a_branch`.
