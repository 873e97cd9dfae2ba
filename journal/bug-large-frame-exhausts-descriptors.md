# A large frame exhausted the descriptor limit

- **Found by** a model developer, as a rare failure of `node_with_the_least_descriptor_limit_keeps_few_log_files_open`.
- **Symptom.** With `RLIMIT_NOFILE` at 128 and a disk budget of 32 MiB, a node under load exited with "Too many open files".
  In eight further runs, up to 60 descriptors of log files were sampled at once.
- **Cause.** The writer held two descriptors for each file that a frame spans, and that budget has files of 256 KiB.
- **Fix.** It keeps eight files open, and writes a longer frame in parts. All its files are still allocated before the first write.
- **Cost.** By construction: one more round of syncs for each eight files of a frame, which is 128 MiB from a budget of 2 GiB.
- **Test.** `frame_that_spans_many_files_opens_few_and_is_durable`.
