# A crash before a confirmation discarded an uncompared segment

- **Found by** a model developer, by reading.
- **Symptom.** A replica flushed a segment and crashed before a peer had reported its commit. Its peers compared and trimmed the segment, and committed
  in a later term. On its return it truncated the segment. If the store had lost the object meanwhile, that was the last copy.
- **Cause.** The peers' term history no longer reached those bytes. It is the same as in a run in which an intermediate term has replaced them,
  where their upload would store uncommitted bytes.
- **Fix.** Before it adopts such a history, from a donor or a writer, the replica detaches those segments. A [member's digest](bug-withheld-bytes-are-uploaded.md)
  tells the two runs apart: a missing object is replaced only if a member has verified the same one.
- **Cost.** By construction, not measured: that replica's catch-up or election waits for the copy, and for one more attempt.
- **On a full disk** the first fix abandoned a copy that failed or did not fit, and so still lost the segment. The replica now compares such a segment
  within its log, like withheld bytes, and adopts the history only afterwards. It starts copying only if the whole remainder fits, because the log frees nothing
  before the last copy. Segments that the donor still holds need neither step.
- **Cost on a full disk.** While no node reaches the store, or the object is missing and no member has its digest, that replica joins no quorum of the timeline.
  Version 0.4.0 discarded the bytes and continued. `known_issue_unconfirmed_segment_needs_space_or_the_store` shows it.
- **Limit.** Unconfirmed bytes that differ from a stored object are discarded, in the log as in a copy. A later term has usually replaced them.
- **Tests.** `segment_whose_confirmation_a_crash_has_lost_replaces_a_lost_object`, `unconfirmed_segment_replaces_a_lost_object_whose_digest_a_member_has`,
  `unconfirmed_segment_is_kept_but_not_uploaded_if_no_member_has_its_digest`, `full_disk_keeps_an_unconfirmed_segment_until_it_has_replaced_a_lost_object`,
  `unconfirmed_segment_is_detached_if_it_fits_and_otherwise_compared_within_the_log`, `full_disk_needs_no_store_for_an_unconfirmed_segment_that_its_donor_holds`.

## In 0.6.0

Deleting detachment and the digest ring brought the loss back, and no test showed it. The test's crash "directly after the flush" came up to one
polling interval later, by when the replica had stored the commit. That also explains why `known_issue_unconfirmed_segment_needs_the_store` kept
showing a wait. The test now stalls the peers' disks until the flush, so that no commit exists at the crash. It then failed with `P2: node 3 discards
... below 2048, but the object store ends at 0`.

| Option | Verdict |
|---|---|
| Compare an unproven segment with the store before truncating it | Argued. A match or a mismatch permits the truncation, and a missing object still permits no upload. It only adds a wait. |
| Prune a term once every member has trimmed its bytes | Argued. It needs each peer's trim point in every replica, and still a limit for an absent member. |
| **Keep the last 16 terms, whatever is trimmed** | Chosen. It deletes a condition. The returning replica finds the common term, learns the commit, and compares the segment like any other. |

A history was already that long for a timeline that is opened often and completes no segment. Others now pay up to 16 entries in each state and metadata record.

After 16 later terms that have committed bytes, no node can tell these runs apart:

| Run 1 | Run 2 |
|---|---|
| Term 1 writes a segment to A, which stops, and then commits it on B and C. | Term 1 writes it only to A, which stops. Term 2 commits other bytes there. |

In both, B and C trim the segment and keep only the terms from 3 on, and the store loses the object. A has the same disk and gets the same replies. An upload
would restore run 1 and corrupt run 2, so A truncates. `--recover-store` lists such bytes as unproven, and the fault model has the sentence.
