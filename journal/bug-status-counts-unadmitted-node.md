# `status` counted a node that awaited readmission toward quorums

- **Found by** a model developer, who compared `status` with each known wait on real processes.
- **Symptom.** An excluded node returned while the store and one peer were down. `timeline status` reported `no_quorum`, but `status` did not.
- **Cause.** The node stopped reporting its exclusion once it had raised its epoch, although its replicas still refused to vote.
- **Fix.** It reports the exclusion until the catalog or every node that shares a timeline with it has admitted it.
- **Regression.** At first the flag [covered the whole node](bug-false-no-quorum-during-readmission.md).
- **Test.** `returned_node_reports_its_exclusion_until_both_peers_have_admitted_it`.
