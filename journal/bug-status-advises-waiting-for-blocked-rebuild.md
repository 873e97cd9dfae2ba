# `status` advised waiting for a rebuild that two contents had stopped

- **Found by** a model tester of the rebuild's comparison.
- **Symptom.** A [rebuilt replica that finds two contents](bug-rebuild-commits-minority-content.md) stays unverified until `timeline repair`. The remedy of `unverified` was to wait, and that of `segment_mismatch` was to examine a segment.
- **Cause.** Both remedies predate that state.
- **Fix.** Both name `timeline repair`, and when it applies.
- **Test.** `each_finding_on_a_rebuild_with_two_contents_names_the_repair`.
