# A recovery ignores uncompared segments of an earlier term (open)

- **Found by** a model tester of the recovery by published digests. It is a regression from 0.4.0, and older than that change.
- **Symptom.** A node stored segments while it reached only its writer. A later writer appended, and the store lost them. Every node listed them as gone, and they stayed unreadable if that node had been removed.
- **Cause,** by reading. The peers have pruned the old term, so `merge_summary` finds no common one and proves no commit. `recover_segment` consults digests only within the committed range.
- **No fix was tried,** for lack of time. A matching verified digest also proves a commit, so such a segment could be uploaded, as a detached one is.
- **Test.** `known_issue_recovery_ignores_uncompared_segments_of_an_earlier_term`.
