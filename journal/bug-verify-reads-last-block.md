# `store verify` accepted a corrupt copy of the right size

- **Found by** a model developer, by reading.
- **Symptom.** A segment, tail object or run with a damaged block before its last one passed, and the manual then allowed
  discarding the old bucket.
- **Cause.** Each check read only the last block.
- **Fix.** It reads every block, segments and tail objects in chunks of 4 MiB.
- **Cost.** `store verify` downloads everything that it checks, with up to 64 chunks in flight. `--recover-store` runs while the
  fleet is stopped, so it still reads only last blocks; its procedure ends with `store verify`.
- **Tests.** `corrupt_byte_in_any_chunk_fails_the_check_of_a_segment_or_tail`,
  `corrupt_first_block_fails_the_verification_of_runs`.
