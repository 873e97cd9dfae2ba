# The recovery of a late disk did not finish beside a busy fleet

**Found by** a model tester of the operator's tools.

**Symptom.** A log node was down during a bucket's recovery, and ran `--recover-store` after the fleet had started. Beside 30 catalog changes a second and 100,000 timelines, it had not finished after 120 s.

**Cause.** The recovery appended a batch even if the disk added nothing. Each attempt takes several store requests in turn and a pass over all timelines, so the fleet's committer won every version.

**Fix.** A late disk that adds nothing, and whose version an earlier recovery covers, writes no batch. One with changes of its own fails after 64 lost versions, with an error that names the remedy.

**Cost.** None. In the second case, the operator must pause catalog changes.

**Not built.** Sending the batch through the fleet's committer, which takes changes and not entries. The batch that moves a first readable LSN has the same race and no limit, but only a disk with a lost expiry writes it.

**Tests.** `late_disk_without_a_change_of_its_own_needs_no_batch`, `recovery_that_loses_every_version_to_the_fleet_fails_and_can_be_repeated`.
