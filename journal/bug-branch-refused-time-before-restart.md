# A branch had no exact LSN for a time before its creation and a restart

**Found by** a model tester (the fixes of times and page servers).

**Symptom.** After a rolling restart, a branch was created and written. `timeline branch --time` on it refused a time before the restart, which 0.6.0 answered exactly.

**Cause.** Since a lookup asks the branch's replicas first, their answer must be exact too. A gap between two windows made it inexact, although their first sample showed that they had held nothing.

**Fix.** A replica that is still empty after the time answers exactly, whatever gaps its record has. A joining or unverified replica has an unknown end, so it does not count as empty.

**Cost.** None. A branch from 0.6.0 has no sample of its creation, and the sample expires after a day, so such a branch can still refuse.

**Test.** `restart_before_a_branchs_creation_leaves_an_earlier_time_exact`, `answer_before_a_gap_is_exact_only_if_the_replica_was_empty_afterwards`.

**Rejected.** Trusting the creator's time, as 0.6.0 did, would make a clock that is ahead hide the branch's own bytes again.
