# What the fixes of 0.5.0 cost on the reference fleet

One run of `rack-loss` for each release, back to back on an otherwise idle machine. One run does not separate a cost from noise.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Stall p99 / maximum, ms | 22 / 166 | 19 / 41 |
| Commit p50 calm / in faults, ms | 11.3 / 11.1 | 12.1 / 25.5 |
| Commit p99 calm / in faults, ms | 24 / 45 | 38 / 76 |
| Catch-up, s | 2.4 | 3.1 |
| Log nodes' cores | 12.3 | 12.6 |
| Largest log node, MiB | 190 | 225 |
| The scenario's bounds | Missed | Met |

`rack-bounce` and `broker-restart` of 0.5.0 had no violation. The higher commit latency during the fault is not diagnosed, and `triple-load`
was not run.
