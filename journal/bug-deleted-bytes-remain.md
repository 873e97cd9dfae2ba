# A deleted timeline's bytes stayed on the disks

Found by a model tester in an earlier check of the log nodes.

**Symptom.** 90 s after a small timeline was deleted beside a larger one, its bytes were still in a log file of each node.

**Cause.** Reclamation waits for enough garbage and never takes the current log file. Recycled files keep their old content too.

**Fix.** After a deletion, an erasure pass replaces every file that exists at its start, because the index does not know where
trimmed bytes were. Those files are not recycled. Frames without effect fill the current log file. The file `erasure` carries the
request across restarts.

**Cost.** A pass copies all live bytes once, at one file and one checkpoint per 10 s: at most 1.7 MB/s, or 11 minutes per GiB. It
also fills new log files in place of the recycled ones. Passes are 10 minutes apart, and a restart begins one again. A replica
move causes one too.

**What remains.** Freed blocks of the device are not overwritten.

**A refuted lead.** A model tester saw no decrease within 280 s on 120 MiB volumes. The pass replaces run files first, and those large
appends were in log files. In a longer run, a pass over 82 files had removed all of them after 14 minutes.

**Tests.** `deleted_bytes_leave_every_file_across_restarts_and_other_bytes_stay`, `pass_ends_on_a_nearly_full_disk_under_continuing_writes`.
