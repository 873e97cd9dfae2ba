# An interrupted repair verified a replica below the archived end

**Found by** the independent history check, as a false error of `timeline repair`.

**Cause.** A reconciliation's target is each peer's first answer. After the loss of all disks, those were empty logs. The repair then gave one
replica the stored log, and a peer that had copied any part of it was no longer empty, and had passed its target.

| Option | Verdict |
|---|---|
| Restart the reconciliation when a replica adopts an unverified donor's history | Rejected on paper. A late answer from before the repair would lower the target again, and the reboot of all members would cost another round trip. |
| Replace an unverified peer's answer by each later one | Rejected on paper. The third replica can copy from the second, and keep its old answer of the first. |
| **No replica is verified below the start of its history** | Chosen. The repair's term starts at the archived end, and the history travels with the first copied byte. |

The bound is the lower of that start and the observed commit, so that a later repair can give up bytes that are lost again.

**Test.** `interrupted_repair_verifies_no_replica_below_the_archived_end`.
