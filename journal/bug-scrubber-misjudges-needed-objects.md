# The scrubber reports expired segments, and overlooks what branches read

- **Found by** a model tester of histories, and by a review of the known limits.
- **Symptom.** A log node that was cut off from its peers reported `segment_missing` for expired segments, whose remedy is to delete the timeline. And nobody noticed the loss of a
  deleted parent's segment, of an inherited partial segment, or of a hibernating replica's offloaded bytes, until a read failed.
- **Cause.** The scrubber ignored the failure of the catalog's refresh after its listing. It checked only the trimmed segments of live timelines, and audits cover only awake replicas.
- **Fix.** A missing byte becomes a finding only after a refresh has succeeded. The scrubber checks byte ranges: all that a hibernating replica has freed, the inherited part of a branch's first
  segment, and the retained segments of a deleted timeline, on the nodes of one branch that reads them.
- **Cost.** A node that cannot read the catalog reports no new loss. A pass takes 10 s longer for each such range. With 6,000 timelines on a node it takes 17 hours, so `store verify` remains the quick check.
- **Tests.** `missing_segment_is_no_finding_while_an_unread_catalog_may_have_expired_it`, `lost_segment_of_a_deleted_parent_is_a_finding_without_a_read`,
  `lost_partial_segment_of_a_hibernating_branch_is_a_finding_without_a_read`.
