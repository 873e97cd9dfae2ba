# Readers of trimmed log exhausted a log node's descriptors

**Found by** a model tester of the core.

**Symptom.** Log nodes exited with `Too many open files`: on a directory store with 40 readers and a limit of 256, and on an S3 store with slow bodies, 80 readers and a limit of 1,024. No byte was lost.

**Cause.** An eighth of the limit bounds the parallel store requests. An S3 request released its permit at the head of the response, although its connection stays in use until the body ends. A directory store took no permit.

**Fix.** A response's body holds the permit until it is dropped or fails. `object_store` keeps a failed body while it requests the rest, so holding the permit after a failure could deadlock. A directory's reads, listings and syncs take the same permits. **Cost.** Under a low limit, these requests wait within their timeout.

**Test.** `request_holds_its_permit_until_its_body_ends_or_fails` and `parallel_reads_of_a_directory_open_one_file_for_each_permit`.
