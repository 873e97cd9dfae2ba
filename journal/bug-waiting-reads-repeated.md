# Waiting reads slowed the page server that they waited for

**Found by.** A profile of [the region on a store that was too slow](region-0.7.0.md).

**Symptom.** Page servers that received a third of their load computed for 73% to 82% of their main thread's time. Lookups in the catalog were 14% to 22% of the process, and `find_page` 3% to 5%.

**Cause.** Every event of any shard's task, such as a checkpoint or its verification, repeated all waiting reads of the server, up to 16,384. Each looks its timeline up among 20 million, which misses the
processor's cache several times. Reads wait when the server is behind, so the cost came when it was least affordable.

**Fix.** A waiting read keeps its timeline's consumer, and an event repeats only the reads of its shard. A new catalog still repeats all.

**Gain.** One page server with a million timelines and `checkpoint_interval = 1s`, beside 400 appends a second. The cores of its main thread, in one run of each build at the same time, on a shared machine:

| | No read | 10,000 waiting reads |
|---|---|---|
| Before | 0.024 | 0.411 |
| After | 0.022 | 0.171 |

The remainder was not profiled. My first attempt to reproduce it, `region-slice` with a `memory_limit` of 128 MiB and a slow store, showed too few lookups to compare.

**Test.** None is new: the answers are the same, and the existing tests cover reads that wait for a shard's load or move.
