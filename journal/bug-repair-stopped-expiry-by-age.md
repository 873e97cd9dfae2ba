# After a repair, idle timelines no longer expired by age

**Found by** a model tester (operator).

**Symptom.** After the loss of all disks and `timeline repair --all-empty`, nothing expired until the next upload.

**Cause.** The first check found an empty replica and left the schedule. A repair raises `uploaded_lsn` without an event.

**Fix.** A timeline stays in the schedule while its replica is absent or unverified.

**Cost.** One check per interval for such a replica.

**Test.** `repair_invalidates_the_commit_times_and_keeps_the_expiry_by_age`.
