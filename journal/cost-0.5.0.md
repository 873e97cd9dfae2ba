# What the fixes of 0.5.0 cost on the reference fleet

One run of `rack-loss` on each release had suggested that the fixes raised the commit p99 from 24 to 38 ms. Three alternating runs on an
otherwise idle machine with 32 vCPUs did not confirm that. They show a longer stall at the rack's loss instead, and 3% more processor time
in the log nodes at the median. No run broke a promise.

| Commit | Wait for the host, vCPU s | Commit p50 / p99, ms | Stall p99 / maximum, ms | Read stall p99, ms | Log node cores; peak MiB |
|---|---|---|---|---|---|
| ec88a20 (0.4.0) | 39 | 17 / 92 | 26 / 65 | 65 | 12.0; 194 |
| a043d89 | 60 | 16 / 80 | 82 / 155 | 178 | 12.6; 217 |
| ec88a20 | 38 | 18 / 147 | 19 / 62 | 30 | 11.6; 202 |
| a043d89 | 25 | 17 / 99 | 226 / 692 | 356 | 12.4; 203 |
| ec88a20 | 6 | 12 / 28 | 30 / 96 | 68 | 12.2; 208 |
| a043d89 | 4 | 14 / 42 | 45 / 93 | 88 | 12.6; 195 |

The scenario's bounds (30 ms, and 50 ms for reads) were missed by two runs of 0.4.0 and by all three of a043d89. The generator was saturated
in the first run of a043d89. The cause of the longer stall is not known.

These runs precede the [acknowledgements between replicas](bug-false-commit-replaces-bytes.md), which cost far more.
