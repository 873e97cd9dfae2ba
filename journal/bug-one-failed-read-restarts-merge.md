# One failed read discarded a whole merge

**Found by.** A model tester of the pages part.

**Symptom.** With 1% of the reads timing out, a shard had 25 runs 50 s after its last write.

**Cause.** A merge repeated its writes, but not its reads.

**Fix.** It repeats the blocks that it lacks after each transient error. The case ended with 3 runs.

**Cost.** During an outage, a merge keeps its share of the transfer budget.

**Test.** The end-to-end test `merge_completes_although_some_of_its_reads_always_time_out`.
