# `--add-checksums` skips the segment in which a branch leaves its deleted parent

- **Found by** a model tester of the operator's tools.
- **Symptom.** After a copy that dropped object metadata, the branch stayed unreadable, and every `store verify --add-checksums` failed. With a live parent, only the first did.
- **Cause.** The segment of a retained log's highest fork need not exist, so it was not among the checked ones. And partial ranges, which a segment can hold, were checked before the segments had their checksums.
- **Fix.** That segment gets its checksums if it exists, and segments come first. **Cost.** One request for each retained log, with that flag.
- **Test.** `verification_adds_checksums_to_the_segment_of_a_fork_in_one_run`.
