# The upgrade did not erase timelines that 0.4.0 had deleted

**Found by.** A model tester of the operator's tools.

**Symptom.** 150 s after a node-by-node upgrade, all three disks held the bytes of a timeline that was deleted before it, and no pass was pending.

**Cause.** A pass began only after a replayed deletion or with the file `erasure`, which 0.4.0 never writes.

**Fix.** A directory with a manifest and without `erasure-tracking` gets a pass. That file is written before a new directory's first manifest,
and at the end of a pass.

**Cost.** Each upgraded node copies its live bytes once, at one file in 10 s.

**Test.** `deletion_under_an_earlier_release_is_erased` and `new_directory_needs_no_erasure` in `log-store`.
