# A policy's dry run omitted the log of every branched timeline

**Found by** a model tester (operator).

**Symptom.** The dry run announced 48 KiB, and the policy expired 4.8 MiB.

**Cause.** Each timeline was planned against the present pins, which the expiry of its branches releases.

**Fix.** Nodes return the expiries of inherited log, and the client repeats the preview with them until none is new. A timeline whose replica is unverified counts as unchecked.

**Cost.** One more pass for each level of live branches. Beyond 65,536 such branches, the others count as unchecked.

**Test.** `preview_counts_the_log_that_the_expiry_of_a_branch_releases`.

**Rejected.** One node cannot plan it alone: it has the pins, but not the branches' specs and progress.

**Open.** A verified replica that has missed uploads counts too little, and reports nothing as unchecked: `known_issue_preview_omits_the_segments_that_its_replica_has_missed`. The store could show its missing segments, but not a consumer's missed reports. A whole fix needs two replicas' progress for each timeline.
