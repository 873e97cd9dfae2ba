# A policy's dry run omitted the log of every branched timeline

**Found by** a model tester (operator).

**Symptom.** The dry run announced 48 KiB, and the policy expired 4.8 MiB.

**Cause.** Each timeline was planned against the present pins, which the expiry of its branches releases.

**Fix.** Nodes return the expiries of inherited log, and the client repeats the preview with them until none is new. A timeline whose replica is unverified counts as unchecked.

**Cost.** One more pass for each level of live branches. Beyond 65,536 such branches, the others count as unchecked.

**Test.** `preview_counts_the_log_that_the_expiry_of_a_branch_releases`.

**Rejected.** One node cannot plan it alone: it has the pins, but not the branches' specs and progress.

**A lagging replica.** A verified replica that had missed uploads counted too little, and reported nothing as unchecked. It now looks for the segment at its `uploaded_lsn`, and reports the timeline as unchecked if that
has reached the policy's age. A racing upload is young, and so changes nothing. That costs one GET for each timeline. A consumer's reports that the replica has missed still count as later progress, which
the policy can expire too. A peer's liveness was no usable rule: a node has no link to the peers of hibernating replicas. The test is `preview_reports_a_timeline_whose_replica_has_missed_uploads_as_unchecked`.
