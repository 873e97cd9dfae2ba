# All replicas trimmed on an outdated copy until their next check

- **Found by** a model developer, as a gap in the [argument that no fix exists](bug-shared-bucket-copy-trims.md).
- **Symptom.** The store name of all running nodes began to lead to an older copy of the bucket. For up to a minute, they trimmed segments that only the copy had.
- **Cause.** Nodes on one copy confirm each other's objects. The argument covers only an exact copy: an older one lacks the last write counters,
  but the nodes read those only once a minute.
- **Fix.** During the PUT of a segment or tail object, its uploader reads its own last counter. If the store lacks it, the object does not count,
  and a check of the store follows within 10 s.
- **Cost.** By construction, not measured: one more small GET for each uploaded segment and tail object, in parallel with its PUT.
- **Limits.** A copy that has the uploader's last counter passes, as one from the last minute can. So does an upload whose read fails or takes 2 s,
  because a refusal would stop more uploads on a slow or unreliable store.
- **Tried.** A read during the cross-check lost nothing either, but the nodes sampled the copy's segment, and stayed suspended back on the original.
- **Test.** `all_replicas_on_a_copy_without_their_last_write_counters_trim_nothing`.
