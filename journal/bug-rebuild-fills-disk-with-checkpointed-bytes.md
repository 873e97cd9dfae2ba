# A rebuilt node filled its disk with checkpointed bytes

- **Found by** a model tester of the real system under faults. Version 0.4.0 has the bug.
- **Symptom.** Six timelines were durable up to 15 MiB and ended at 17 MiB. A replaced disk with its peers' budget of 64 MiB filled,
  stayed unverified, and refused all appends.
- **Cause.** The peers had offloaded those prefixes before the upload. The new replica could neither offload a part of an uploaded
  segment, nor trim less than a whole one.
- **Fix.** Under disk pressure, a replica offloads the checkpointed bytes of any segment that it has not completed, and trims those of
  a segment that has matched.
- **Cost.** A node that catches up under disk pressure writes short-lived tail objects.
- **Test.** `checkpointed_prefix_of_an_uploaded_segment_leaves_a_full_disk`.
