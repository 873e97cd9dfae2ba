# `store verify` succeeded on one stale replica's positions

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With two nodes down, it accepted a copy that had 1 of 10 segments.
- **Cause:** It dropped the errors of replicas, and accepted a single report.
- **Fix:** A log node or replica that does not answer is a problem, and so is a timeline without a quorum of verified replicas.
  The check extends to the highest trim position.
- **Cost:** The command fails while any log node is down and not removed.
- **Test:** `verification_needs_the_catalog_version_and_the_answer_of_every_log_node`.
