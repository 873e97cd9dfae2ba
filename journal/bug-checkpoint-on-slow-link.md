# A checkpoint never completed on a slow link

**Found by.** A model tester of the pages part.

**Symptom.** At 2 MB/s, 64 MiB were not checkpointed after 100 s and 89 failed requests.

**Cause.** Up to 16 parts shared the link, each with a timeout that assumes the whole link. They timed out and were repeated together.

**Fix.** `TransferWindow` halves the bytes in flight after each timeout, down to one transfer, and doubles them after a fast one. It covers
parts, the reads of merges, and prefetches. The case completed after 76 s and 9 failed requests.

**Cost.** After timeouts, one hung transfer delays the others until its own timeout.

**Test.** The end-to-end test `checkpoint_completes_on_a_link_that_carries_only_one_part_in_time`.
