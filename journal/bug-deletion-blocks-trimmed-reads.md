# A deletion made nodes refuse other timelines' trimmed log

- **Found by** a model tester of the real system under faults. No release has the bug.
- **Symptom.** After the deletion of a busy timeline, intact segments were unreadable for seconds, with `reads_failing`.
- **Cause.** The sweep removed a segment between its upload and its cross-check. The denial marked the whole verifier as failing, and
  the cross-check repeated it for 10 s.
- **Fix.** A read [has its own round](bug-copy-served-before-suspension.md), and a cross-check ends once the catalog lacks its timeline.
- **Cost.** None. A round that is in flight during the sweep still pauses the node's cross-checks until its next store check.
- **Tests.** `segment_of_a_deleted_timeline_starts_no_round`, `denied_segment_does_not_affect_other_objects`.
