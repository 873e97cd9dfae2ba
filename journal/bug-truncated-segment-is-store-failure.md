# A truncated segment was reported as a failing store

- **Found by** a model tester that reviewed the core.
- **Symptom.** Replicas that compared a truncated segment reported `store_failing`, whose remedy does not help, and no `segment_mismatch`.
- **Cause.** `read_digest` reads the last 8 bytes of the expected length. The refusal of that range counted as a failed request.
- **Fix.** After an invalid range, it returns the object's real length. The comparison then reports the mismatch. Cross-checks and
  the check of a checkpoint's parts use the same function.
- **Cost.** One more GET for a truncated object, or two for an empty one.
- **Tests.** `digest_of_a_truncated_segment_has_its_stored_length` and `invalid_range_is_recognized_by_its_s3_error_code`.
