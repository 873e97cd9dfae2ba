# A slow disk read let a rebuilt replica commit a second content

**Found by** a model tester (review of the [comparison of copied bytes](bug-rebuild-commits-minority-content.md)), in two cases.

**Symptom.** A faulty writer sent one content to A and B, and another to C. Only A committed and served the first. It started on an empty or old disk, and copied from C.
If its own reads took 1.5 s, or those of B 5 s, all replicas then served the second content, with health "ok".

**Cause.** The verification waited for the comparison with a live peer only for seven answers, which the donor alone could give. It also ended when the two peers
elected a term for their tail, because the holder's first answer was then of an older term.

**Fix.** It waits without a limit for the comparison with each peer whose answer it needed, as it already did for a dead one. An election after the
answers leaves the bytes that it adopts to be compared. `timeline repair` ends the wait for a live peer.

**Cost.** A replica that has copied uncommitted bytes stays unverified while such a peer cannot read them, unless another peer commits them.
The retries back off once the seven answers are used up.

**Remainder.** A holder whose first answer is of an older term than the donor's first is [not compared](bug-rebuild-commits-minority-content.md).

**Test.** `rebuild_waits_for_a_comparison_that_slow_reads_delay`.
