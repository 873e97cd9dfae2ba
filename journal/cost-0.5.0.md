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

## With those acknowledgements

Each pair ran back to back, once. Cells are the stall p99 in ms, the log nodes' cores, and the wait for the host in vCPU seconds.

| Scenario | ec88a20 | 6021e3e | Broken promises |
|---|---|---|---|
| `node-removal` | 17; 13.1; 16 | 79; 18.7; 63 | |
| `reboot-beside-dead-rack` | 139; 14.7; 153 | 864; 18.2; 53 | 6021e3e: 10 late commits. 241 appends failed. |
| `node-replacement` | 12; 13.4; 21 | 28; 18.8; 9 | |
| `rolling-restart` | 80; 13.3; 67 | 422; 17.0; 96 | |
| `rack-restarts` | 42; 13.0; 66 | 317; 17.3; 57 | |
| `source-loss-broker-down` | 12; 12.1; 9 | 90; 17.6; 74 | |
| `triple-load` | none; 14.3; 108 | none; 17.0; 77 | Both: 11 million rejected appends. 6021e3e: three failed reads, and an upload after 36 s. The other violations were not kept. |
| `rack-outage` | 33; 13.2; 18 | 496; 18.3; 80 | |
| `fleet-growth` | none; 14.4; 19 | none; 19.5; 3 | |

| Scenario | 6021e3e | 92f9bc8 | Late commits |
|---|---|---|---|
| `rack-bounce` | 3,228; 15.0; 999 | 1,909; 15.5; 818 | 844 and 0 |
| `rack-loss` | 326; 17.1; 105 | 2,179; 17.2; 46 | 0 and 1 |
| `broker-restart` | none; 18.3; 13 | none; 18.4; 7 | |
| `reboot-beside-dead-rack` | 795; 18.6; 8 | 1,044; 19.0; 15 | 2,161 and 1,502. On 92f9bc8, 4,651 appends failed. |
| The same with two thirds of the nodes and timelines | 516; 17.0; 25 | 479; 16.8; 47 | 483 and 0. On 92f9bc8, 4,998 appends failed. |

The best `rack-loss` and `rack-bounce` of the last table below ran on another machine, shortly before 6021e3e. The generator was saturated in every
full-size run with late commits, which suggested starvation. But at two thirds of the size,
6021e3e had late commits with an unsaturated generator.

Three more alternating runs of `rack-loss` had a stall p99 of 4,014, 676 and 299 ms on 6021e3e, and 272, 124 and 158 ms on 8b03cd4. In the
first, the host withheld 172 s, and 188,223 appends overflowed. The others broke no promise.

## At a fifth of the append rates

All nodes and timelines remain. Each pair ran back to back, once. Cells are the stall p99 in ms, the log nodes' cores, and the idle cores before the last fault.

| Scenario | ec88a20 | bf4d0cb | Broken promises |
|---|---|---|---|
| `rack-loss`, a fifth | 11; 7.4; 18 | 13; 14.8; 9 | None, and both meet the scenario's bounds |
| `reboot-beside-dead-rack`, a fifth | 287; 11.2; 12 | 502; 16.5; 7 | bf4d0cb: 11,436 timelines with a late commit |
| `reboot-beside-dead-rack`, full | 128; 14.8; 7 | 553; 18.2; 5 | bf4d0cb: 16,912. 10,321 appends failed. |

So `rack-loss` passes with idle cores, while the reboot had a [cause in the logic](bug-admissions-commit-one-at-a-time.md), whose entry has the runs after its fix.
With that fix, one full `rack-loss` broke no promise and missed its bounds: the stall p99 was 440 ms, and the generator ran 1.4 s late.

The log nodes' extra processor time does not fall with the append rate. That fits a cost per sync and peer, such as the acknowledgements between replicas.
A profile of 12 log nodes on six cores of a busy machine showed no new hot function, and 1.7 cores for both releases. Each node there has 10 peers instead of 75,
so it does not explain the full fleet, which was not profiled.

## The release against 0.4.0

These runs alternated in this order on one otherwise idle machine with 32 vCPUs, with unchanged scenario files. None broke a promise, and no append failed.
Times are in ms. The wait for the host is in vCPU seconds, and the generator's lag is its p99.

| Scenario | Commit | Host wait | Generator lag | Commit p50 / p99 | Commit in faults, p99 / maximum | Stall p99 / maximum | Read stall p99 / maximum | Catch-up | View rebuild | Log node cores; peak MiB | Bounds missed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `rack-loss` | ec88a20 | 21 | 17 | 15 / 44 | 127 / 272 | 32 / 66 | 56 / 74 | 5,187 | | 12.8; 206 | 2 |
| `rack-loss` | 144391f | 4 | 258 | 23 / 245 | 469 / 844 | 151 / 469 | 371 / 414 | 9,469 | | 18.0; 210 | 4 |
| `broker-restart` | ec88a20 | 2 | 7 | 11 / 23 | 241 / 565 | | | | 1,302 | 12.7; 211 | 0 |
| `broker-restart` | 144391f | 2 | 18 | 18 / 38 | 114 / 242 | | | | 4,304 | 18.7; 189 | 0 |
| `rack-bounce` | ec88a20 | 5 | 20 | 13 / 235 | 199 / 512 | 28 / 59 | | 5,214 | | 13.0; 209 | 0 |
| `rack-bounce` | 144391f | 15 | 432 | 21 / 44 | 610 / 2,916 | 223 / 758 | | 25,104 | | 18.7; 200 | 0 |
| `rack-loss` | ec88a20 | 17 | 11 | 19 / 174 | 179 / 449 | 25 / 69 | 38 / 54 | 4,419 | | 12.2; 203 | 0 |
| `rack-loss` | 144391f | 3 | 1,130 | 24 / 206 | 1,262 / 2,540 | 379 / 1,491 | 659 / 1,081 | 10,638 | | 17.9; 198 | 4 |

The frozen code, 1ad5333, then ran on another machine of the same kind, without 0.4.0 beside it. Again no run broke a promise, and no append failed.

| Scenario | Host wait | Generator lag | Commit p50 / p99 | Commit in faults, p99 / maximum | Stall p99 / maximum | Read stall p99 / maximum | Catch-up | View rebuild | Log node cores; peak MiB | Bounds missed |
|---|---|---|---|---|---|---|---|---|---|---|
| `rack-loss` | 13 | 459 | 35 / 522 | 688 / 1,557 | 169 / 586 | 322 / 397 | 11,562 | | 18.1; 212 | 4 |
| `broker-restart` | 4 | 34 | 22 / 167 | 120 / 463 | | | | 5,430 | 19.3; 206 | 0 |
| `rack-bounce` | 17 | 1,012 | 24 / 69 | 1,008 / 2,458 | 293 / 1,040 | | 39,084 | | 18.7; 210 | 0 |
| `rolling-restart` | 58 | 3,113 | 52 / 520 | 2,966 / 7,176 | 1,352 / 4,194 | 1,294 / 2,458 | 13,973 | 13,519 | 17.6; 210 | 4 |

The generator was saturated in every run of 0.5.0 but the first `broker-restart`, and in none of 0.4.0. The longer view rebuild and the longer
catch-up in `rack-bounce` are undiagnosed: these runs do not separate a shortage of processors from a cause in the logic.

## Figures of earlier builds that the manual had

Figures of 0.4.0 are in parentheses.

| Scenario | Stall p99, ms | Commit p99 in faults, ms | Catch-up, s | Result |
|---|---|---|---|---|
| `broker-restart`, two runs | | 92 to 317 | | Passes |
| `rolling-restart` | 422 (80) | 1,516 (178) | 10.7 (4.6) | Misses its own bounds, as 0.4.0 did |
| `rack-loss`, ten runs | 124 to 4,014 (22) | 385 to 13,500 (45) | 8.1 to 17.3 (2.4) | Misses its own bounds. Commits took over 10 s in two runs, one of which rejected appends. |
| `rack-bounce` | 121 | 354 | 6.9 (2.8) | Passes |
| `rack-bounce`, two runs while the host withheld a sixth of the time | 1,909 to 3,228 | 4,948 to 4,981 | 68 to 69 | In one run, 844 commits were late. |
