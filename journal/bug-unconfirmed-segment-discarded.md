# A crash before a confirmation discarded an uncompared segment (open on a full disk)

- **Found by** a model developer, by reading.
- **Symptom.** A replica flushed a segment and crashed before a peer had reported its commit. Its peers compared and trimmed the segment, and committed
  in a later term. On its return it truncated the segment. If the store had lost the object meanwhile, that was the last copy.
- **Cause.** The peers' term history no longer reached those bytes. It is the same as in a run in which an intermediate term has replaced them,
  where their upload would store uncommitted bytes.
- **Fix.** Before it adopts such a history, from a donor or a writer, the replica detaches those segments. A [member's digest](bug-withheld-bytes-are-uploaded.md)
  tells the two runs apart: a missing object is replaced only if a member has verified the same one.
- **Cost.** By construction, not measured: that replica's catch-up or election waits for the copy, and for one more attempt.
- **Open.** A copy that fails, or does not fit below 15/16 of the disk budget, is abandoned. A wait would stop a timeline beside a dead node until
  space appeared, although the store almost always has the object. Comparing unconfirmed bytes within the log would end that wait, and was not built.
- **Tests.** `segment_whose_confirmation_a_crash_has_lost_replaces_a_lost_object`, `unconfirmed_segment_replaces_a_lost_object_whose_digest_a_member_has`,
  `unconfirmed_segment_is_kept_but_not_uploaded_if_no_member_has_its_digest`, `known_issue_full_disk_discards_a_segment_whose_confirmation_a_crash_has_lost`.
