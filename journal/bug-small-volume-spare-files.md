# Spare log files filled a small volume

Found by a model tester of replication.

**Symptom.** On a 200 MiB volume with the default budget, a node that retained 3,000 bytes kept ten log files of 16 MiB, and
refused appends.

**Cause.** The log store's limits came from the configured budget, which is unlimited by default.

**Fix.** File and buffer sizes follow the size of the volume. The limits on spare, dead and merged files follow the space that the
node has at each compaction step. The free space at the start was rejected as a basis for file sizes, because one start on a full
volume would leave them tiny.

**Cost.** Volumes below 2 GiB get smaller files.

**Tests.** `dead_and_spare_files_are_limited_by_the_space_of_the_file_system`.
