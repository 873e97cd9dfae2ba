# What the fixes of 0.7.0 cost on the region slice

What do peers' [confirmation of uploads](bug-silence-confirms-segments.md), the repeated notices and the other fixes cost? **Commit p99 outside the fault was higher in two of three runs, once 2.9 s.**
The cause is not diagnosed. CPU use and the store's request rates did not rise.

`4fb9ce34` (before) and `1e8046a5` (after) ran alternately, three times each, without a warmup run, on 32 cores of an AMD EPYC in an otherwise idle virtual machine.

```sh
cargo build --release -p walbroker
target/release/walbroker scenario run scenarios/region-slice.toml --report report.json
```

Bold values miss a bound of the scenario. Those are the only violations: no run failed an append or a read, or saturated the generator or the store.

| | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 |
|---|---|---|---|---|---|---|
| `unmet_expectation` violations | 2 | 2 | 1 | 4 | 3 | 1 |
| Commit p50 / p99, calm, ms | 2.27 / 7.8 | 2.35 / 6.5 | 2.19 / 6.2 | 2.38 / **33.8** | 3.28 / **2,851** | 2.21 / 6.4 |
| Commit p50 / p99 in the fault, ms | 2.99 / 23.6 | 2.67 / 20.6 | 2.61 / 24.2 | 8.16 / **44.0** | 3.15 / 22.8 | 2.86 / 24.3 |
| Wake-up p99, calm, ms | 17 | 13 | 14 | **75** | **1,098** | 14 |
| Failover stall p99 / maximum, ms | **39** / 51 | 11 / **762** | 13 / 18 | 15 / 22 | 14 / 24 | 15 / 23 |
| Stall p99, calm, ms | 10.05 | 4.86 | 3.90 | 10.11 | 449 | 6.88 |
| Cores of all log nodes | **3.07** | **2.97** | **2.95** | **2.76** | **2.85** | **2.96** |
| Cores of all page servers | 1.84 | 1.84 | 1.82 | 1.72 | 1.77 | 1.83 |
| Largest log node, MiB | 661 | 654 | 664 | 668 | 683 | 666 |
| Upload lag p99 / maximum, ms | 713 / 3,998 | 713 / 3,998 | 754 / 4,047 | 881 / 4,112 | 758 / 4,129 | 705 / 4,063 |
| Trim lag p99, ms | 868 | 897 | 819 | 786 | 1,024 | 733 |
| Store PUTs / GETs a second | 63.7 / 386 | 63.8 / 408 | 63.9 / 411 | 63.6 / 411 | 63.9 / 409 | 63.4 / 410 |
| Store listings / deletions a second | 50.1 / 4.6 | 51.2 / 4.7 | 51.1 / 5.1 | 51.2 / 4.4 | 50.9 / 4.9 | 51.2 / 4.6 |
| vCPU time that the host withheld, s | 0.5 | 1.4 | 1.7 | 0.8 | 3.7 | 0.9 |

These medians after the fixes lie outside the range before them:

- **Much higher:** calm commit p99, 33.8 ms against 6.2 to 7.8, and wake-up p99, 75 ms against 13 to 17.
- **Higher by at most about 5%:** both commit p50 values, commit p99 in the fault, the calm stall, upload lag and a log node's memory. Every run exceeded the earlier range in maximum upload lag and in memory.
- **Lower:** log node cores, 2.85 against 2.95 to 3.07; page server cores, 1.77 against 1.82 to 1.84; trim lag, 786 ms against 819 to 897; PUTs, by 0.2%.

Three runs neither prove nor exclude that the fixes cause the higher commit latency. The third run matches the earlier commit, and [builds before the fixes](performance-0.6.0.md) had a calm p99 of 6 to 293 ms
in other runs of this scenario. The 2,851 ms is nearly ten times the worst of those. Disk latency was not recorded.

[Later runs](gains-of-0.7.0.md), after the log store had learned to pace its background work, had a calm p99 of 5.4 and 5.8 ms. That is two runs, and proves no cause.
