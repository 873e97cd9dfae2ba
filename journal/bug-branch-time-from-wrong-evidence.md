# A branch's LSN for a time rested on its creator's clock, or on its first readable LSN

**Found by** a model tester (retention).

**Symptom.** With a creator's clock an hour off, exact answers lacked the branch's bytes or had later ones. After its parent's expiry and deletion, a branch answered with bytes from after the time. `timeline branch --time` also forked at an inexact LSN, with only a warning.

**Cause.** `find_lsn` chose between a branch and its source by the creator's time alone, and took the first readable LSN for a lower bound.

**Fix.** It asks the branch first, and descends while the answer is the fork, unless a replica has dated the branch's creation. Behind a deleted ancestor, the answer is the start of the log if nothing has expired, and otherwise 0. A branch refuses an inexact time.

**Cost.** A lookup needs the branch's replicas for every time. An inexact time takes a second command, with `--lsn`. Nodes of 0.6.0 date no creation, so an unwritten branch of a deleted parent has no exact answer there.

**Test.** `clock_of_a_branchs_creator_decides_no_answer`, `branch_of_a_deleted_parent_dates_only_its_own_creation`, `segments_date_the_log_while_the_store_refuses_the_clock_probe`.

**Rejected.** Descending by LSN alone would refuse even the present for an unwritten branch whose parent is deleted.

## The second after a creation

Replicas date a commit up to a second late. For that second, the creator's time counted if the source confirmed it, so a creator's clock that was behind by under a second gave an exact answer with later bytes.

**Fix.** That rule is deleted. The nodes' samples cannot tell a creation just before the time from one just after it, so the source answers until a replica has dated the branch.

**Cost.** For up to a second after a creation, the answer can be below the fork. It still covers every byte that was acknowledged a second earlier, as for any timeline.

**Test.** `subsecond_lag_of_a_creators_clock_adds_no_later_byte_to_an_answer`.
