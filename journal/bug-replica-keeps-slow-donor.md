# A replica kept a slow donor beside a fast one

**Found by.** A model tester who reviewed the fixes for slow links and memory. 0.4.0 has it too.

**Symptom.** With one peer at 5 Mbit/s, the copy of 40 MiB took 70 s.

**Cause.** A replica changed its donor only after a fetch that failed or reached the donor's end.

**Fix.** After a fetch of 1 s or more it tries the next peer.

**Cost.** If that peer has no bytes, each slow fetch is followed by one needless request.

**Test.** `catch_up_changes_its_donor_only_after_a_slow_fetch`.
