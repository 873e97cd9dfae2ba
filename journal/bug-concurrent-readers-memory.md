# Concurrent readers took a log node far above its minimum memory

**Found by.** A model tester who replayed other systems' bug reports.

**Symptom.** 128 readers of trimmed log took a node to between 455 and 797 MiB. It accepts a limit of 256 MiB at its start.

**Cause.** The budget held, and the allocator did not. Each concurrent file read has a thread, each thread had a glibc arena, and each arena kept up to
32 MiB of freed buffers.

**Fix.** A log node uses 8 arenas, which keep 8 MiB each. The case now peaks at 183 and 197 MiB. Release 0.4.0 with other settings, one run each on a busy machine:

| Mapping threshold, MiB | Trim threshold, MiB | Arenas | Peak, MiB | Case, seconds |
|---|---|---|---|---|
| 4 | 2 | 256 | 298 | 16 |
| 1 | 4 | 256 | 135 | 30 |
| 4 | 32 | 4 | 188 | 10 |
| 4 | 4 | 8 | 165 | 9 |

**Cost.** Threads share arenas beyond the eighth. The effect on throughput was not measured.

**Test.** `concurrent_readers_of_trimmed_log_keep_a_log_node_within_its_minimum_memory`.

**Related figures.** These settings do not change what a node keeps after a mass deletion: 46 to 49 MiB after 30,000 timelines, against 27 to 30 MiB at its start.
After nine such rounds it kept 67 to 75 MiB, which is not diagnosed. The page server that was reported at 1,167 MiB against 704 MiB had the default cache,
which grows with the machine. With the 128 MiB that this limit assumes, it peaks at 646 MiB.
