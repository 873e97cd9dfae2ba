# A skipped comparison stopped a replica's trimming and catch-up

- **Found by** a model tester that reviewed the core. No release has the bug.
- **Symptom.** A replica that restarted after a missed election, beside a slow store, never trimmed again. Once it was behind its
  peers' trim point, it never caught up.
- **Cause.** The new term truncated unconfirmed commits while their comparisons were in flight. The cursor skipped those segments as
  active, and their results were then dropped as beyond `commit_lsn`. Nothing compared them again.
- **Fix.** A dropped result moves the cursor back. Every result now either records a match or does that, which also covers the
  comparisons of a deleted replica of the same timeline.
- **Same mistake.** None found by reading the other ways to stop: a failure behind the first segment, a stale `is_queued`, a suspension, a
  lowered `uploaded_lsn`, and a cross-check without an answer, which has a timeout.
- **Cost.** A truncated segment is compared twice.
- **Test.** `segment_that_is_truncated_during_its_comparison_is_compared_again`.
