# Concurrent readers took a log node far above its minimum memory

**Found by.** A model tester who replayed other systems' bug reports.

**Symptom.** 128 readers of trimmed log took a node to between 455 and 797 MiB. It accepts a limit of 256 MiB at its start.

**Cause.** The budget held, and the allocator did not. Each concurrent file read has a thread, each thread had a glibc arena, and each arena kept up to
32 MiB of freed buffers.

**Fix.** A log node uses 8 arenas, which keep 8 MiB each. The case now peaks at 183 MiB. Release 0.4.0 with other settings, one run each on a busy machine:

| Mapping threshold, MiB | Trim threshold, MiB | Arenas | Peak, MiB | Case, seconds |
|---|---|---|---|---|
| 4 | 2 | 256 | 298 | 16 |
| 1 | 4 | 256 | 135 | 30 |
| 4 | 32 | 4 | 188 | 10 |
| 4 | 4 | 8 | 165 | 9 |

**Cost.** Threads share arenas beyond the eighth. The effect on throughput was not measured.

**Test.** `concurrent_readers_of_trimmed_log_keep_a_log_node_within_its_minimum_memory`.
