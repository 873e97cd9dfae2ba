# A recovery ignored uncompared segments of an earlier term

- **Found by** a model tester of the recovery by published digests. It was a regression from 0.4.0, and older than that change.
- **Symptom.** A node stored segments while it reached only its writer. A later writer appended, and the store lost them. Every node listed them as gone, and they stayed unreadable if that node had been removed.
- **Cause.** The peers had pruned the old term, so `merge_summary` found no common one and proved no commit. `recover_segment` consulted digests only within the committed range.
- **Fix.** Any complete segment on the disk replaces a missing object if a published digest equals its own, because only committed segments are verified.
- **Cost.** One check of the object for each complete segment beyond the known commit.
- **Limit.** Without a digest, such a segment is listed as gone, even with `--accept-uncompared-segments`. The disks are the same as in a run in which an
  intermediate term has replaced those bytes, where an upload would store uncommitted ones.
- **Tests.** `recovery_uploads_segments_of_a_pruned_term_whose_digests_a_peer_has_verified`, `recovery_never_uploads_segments_of_a_pruned_term_without_a_digest`,
  `known_issue_committed_segments_of_a_pruned_term_are_gone_without_a_digest`.
