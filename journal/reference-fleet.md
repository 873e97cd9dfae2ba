# The reference fleet on one machine

The 21 runs of version 0.1.0 used `walbroker scenario run` of a release build, on a 32-vCPU virtual machine that ran nothing else. None had
a violation, and every offered record was acknowledged. Each table is one machine. The hosts had other tenants: "wait" is
the total time for which the vCPUs waited for the host. Delivery is measured outside faults.

## Runs

At `b3ba4ca`:

| Scenario | Stall p99 / max, ms | Delivery p50 / p99, ms | Commit p99 outside / in faults, ms | Load ratio | Catch-up, s | Wait, s |
|---|---|---|---|---|---|---|
| `source-loss` | 375 / 516 | 12 / 34 | 83 / 360 | 1.03 | 2.3 | 20 |
| `source-loss` | 311 / 340 | 10 / 20 | 40 / 266 | 1.13 | 1.5 | 1 |
| `source-loss` | 315 / 358 | 10 / 22 | 49 / 356 | 1.02 | 1.4 | 1 |
| `source-loss-broker-down` | 309 / 336 | 10 / 21 | 43 / 194 | 1.04 | 1.5 | 2 |
| `source-loss-broker-down` | 311 / 338 | 10 / 22 | 49 / 141 | 1.04 | 1.3 | 1 |
| `source-loss-broker-down` | 309 / 342 | 10 / 22 | 48 / 136 | 1.12 | 1.4 | 2 |

At `26d9b5e`. The last four rows are `source-loss`, and the three policy runs have `duration=33s`:

| Scenario | Stall p99 / max, ms | Delivery p50 / p99, ms | Commit p99 outside / in faults, ms | Load ratio | Catch-up, s | Wait, s |
|---|---|---|---|---|---|---|
| `rack-bounce` | 301 / 524 | 16 / 70 | 181 / 913 | 1.13 | 16.2 | 277 |
| `broker-restart` | | 10 / 49 | 126 / 81 | | | 5 |
| `rack-outage` | 222 / 305 | 10 / 22 | 51 / 176 | 1.07 | 3.3 | 3 |
| `page-server-loss` | max 5,702 | 10 / 21 | 45 / 483 | | | 12 |
| `fleet.tls=true` | 502 / 766 | 13 / 45 | 118 / 762 | 1.04 | 2.3 | 7 |
| `source_selection=most_advanced` | 426 / 532 | 10 / 22 | 50 / 496 | 1.03 | 1.5 | 1 |
| `source_detection=adaptive` | 322 / 451 | 9 / 21 | 50 / 428 | 1.10 | 1.5 | 1 |
| `source_handover=immediate` | 322 / 479 | 9 / 17 | 31 / 410 | 1.04 | 1.8 | 0 |

At `58c11b2`, except for the baseline:

| Scenario | Stall p99 / max, ms | Delivery p50 / p99, ms | Commit p99 outside / in faults, ms | Load ratio | Catch-up, s | Wait, s |
|---|---|---|---|---|---|---|
| `source-loss` | 326 / 371 | 15 / 61 | 163 / 369 | 1.04 | 7.9 | 107 |
| `source-loss` (plotted) | 313 / 344 | 10 / 25 | 59 / 131 | 1.03 | 7.5 | 1 |
| `source-loss` | 315 / 342 | 12 / 46 | 121 / 126 | 1.04 | 7.6 | 10 |
| `rack-outage` | 250 / 453 | 11 / 33 | 81 / 208 | 1.03 | 9.9 | 19 |
| `rack-bounce` | 240 / 324 | 10 / 21 | 42 / 93 | 1.04 | 47.3 | 3 |
| `rolling-restart` | 29,491 / 40,632 | 9 / 19 | 39 / 186 | 1.48 | 9.9 | 4 |
| `source-loss` at the baseline, `a462095` | 334 / 385 | 26 / 63 | 144 / 494 | 1.02 | 1.5 | 3 |

## Against the baseline

The [baseline](baseline.md) already met the stall target, and the stall has not changed. Median commit latency fell from
71 ms to between 23 and 44 ms, and median delivery delay from 26 ms to between 10 and 15 ms. The baseline ran once, with
its own scenario file: the same load from 6 writer processes instead of 10, and no `batch_interval` setting. The gain
therefore combines code and configuration.

## Pacing catch-up

The worst commit latency came when the rack returned. `7af4db4` paces the catch-up of quiet timelines. Commit p99 in the
`source-loss` fault fell from 266 and 356 ms to 126 and 131 ms, leaving out each set's run with the most host contention
(360 and 369 ms). `rack-outage` showed no gain: 176 ms before and 208 ms after. Other commits lie between these runs.

The price is a longer time with two current replicas. Catch-up rose from 1.5 to 7.6 s after the pause, and from 3.3 to
9.9 s after the outage. In `rack-bounce` it took 47 s, so some replica stayed behind through several bounces.

## Policies

One run each does not separate adaptive detection or immediate handover from the defaults. Most-advanced selection had
a stall p99 about 100 ms higher, and balanced as well on this even placement. The shortened runs end with the fault's
recovery time, so their lack of source changes outside faults is not comparable with the 4 to 13 of the full runs.
[Source failover](source-failover.md) has the experiments that chose the defaults.

## Problems of version 0.1.0

- `rolling-restart` stalled streams for up to 40.6 s and failed 142 reads. Upload lag reached 29 s and PUT amplification
  1.23. It restarts a rack every 10 s, about as long as paced catch-up takes, and a page server every second. Neither has
  been isolated as the cause.
- Up to 6 leases moved after a rack's return in the other rack scenarios, of 468 or more changes in each run.
- Fifteen restarted log nodes took 2.0 to 2.7 s to serve, and 6.9 s in the run with the most host contention.
- The broker's view rebuild took 1.3 to 1.9 s inside this fleet, and 6.8 s in `rolling-restart`, against 0.9 s alone.
- Log node memory rose by 5% to 23% between the second and last quarter of a run. No run had more than 95 s of load.

## The rolling restart stall

A 32 s form at `35d2064` restarted two racks, and 12 page servers one second apart. It stalled streams for 8.9 s with no
violation, at 3% to 5% idle CPU. The long stalls line up with page servers and not with log nodes. Four of them logged
"moving shards", reached their 6 s drain timeout and exited. The two that were traced then took 8 s to register again,
which is also a catalog commit. Why those commits were slow is not established: contention on the chain, a snapshot
write and CPU starvation are all candidates. The scenario also starts each restart without waiting for the previous
one. It now expects a worst stall of 500 ms, so it failed. [Rolling restart](rolling-restart.md) has the causes.

## `source-loss` on a second machine

Three runs at `96c81b3` on another 32-vCPU machine, which has a slower disk, had no violation. Delays outside the fault
were higher than in any run above. The machine and the commit both differ, so the cause is not isolated.

| Stall p99 / max, ms | Delivery p99, ms | Commit p99 outside / in the fault, ms |
|---|---|---|
| 328 / 365 | 82 | 207 / 214 |
| 328 / 440 | 104 | 270 / 293 |
| 328 / 379 | 108 | 281 / 420 |

## Version 0.2.0

Three passes at `49c760b` on one machine, with no violation and no failed append or read. Cells list the passes, in ms unless
marked. The host withheld 43, 11, 20 and 2 s of vCPU time from the four groups of the first pass (three, three, two and three rows),
1, 1, 4 and 5 s in the second, and 2, 1, 70 and 492 s in the third.

| Scenario | Stall p99/max | Worst stall | Delivery p99 | Commit p99 outside/in faults | Idle first record p99 | Load ratio | Lease changes after return | Catch-up, s |
|---|---|---|---|---|---|---|---|---|
| `source-loss` | 309/354; 307/336; 307/336 | 455; 336; 336 | 27; 19; 20 | 52/249; 31/67; 34/88 | 155; 108; 109 | 1.02; 1.02; 1.03 | 0; 1; 1 | 4.5; 2.7; 3.0 |
| `source-loss-broker-down` | 305/338; 305/338; 307/336 | 338; 338; 336 | 24; 18; 19 | 43/78; 29/49; 32/55 | 126; 90; 87 | 1.02; 1.02; 1.02 | 0; 0; 0 | 2.8; 2.5; 2.6 |
| `rolling-restart` | 169/473; 123/209; 124/224 | 473; 307; 229 | 21; 18; 22 | 35/219; 31/160; 37/165 | 121; 111; 184 | 1.38; 1.35; 1.35 | 4; 4; 3 | 3.6; 3.7; 3.9 |
| `rack-bounce` | 256/317; 252/322; 264/332 | 317; 322; 332 | 22; 21; 21 | 37/94; 37/86; 36/91 | 113; 110; 103 | 1.02; 1.02; 1.03 | 0; 0; 2 | 3.4; 3.2; 3.1 |
| `broker-restart` |  | 123; 114; 75 | 22; 19; 19 | 37/47; 32/45; 31/40 | 113; 89; 94 |  | 0; 0; 0 |  |
| `fleet.tls=true` | 317/352; 317/367; 313/348 | 352; 367; 348 | 31; 34; 26 | 67/90; 79/114; 49/113 | 221; 245; 152 | 1.04; 1.02; 1.03 | 7; 2; 6 | 3.1; 3.1; 3.2 |
| `rack-outage` | 285/340; 272/336; 266/326 | 340; 336; 326 | 25; 23; 20 | 49/61; 48/68; 35/77 | 154; 151; 104 | 1.03; 1.02; 1.02 | 0; 0; 0 | 3.3; 3.4; 3.4 |
| `page-server-loss` |  | 5374; 5243; 5276 | 24; 24; 19 | 44/45; 48/45; 31/55 | 134; 135; 95 |  | 0; 0; 0 |  |
| `node-replacement` | 47/61; 41/71; 207/276 | 72; 92; 328 | 23; 29; 142 | 42/43; 60/48; 338/389 | 125; 200; 909 | 1.06; 1.05; 1.06 | 0; 2; 0 | 1.4; 1.4; 4.9 |
| `node-removal` | 40/60; 60/127; 799/1212 | 73; 127; 1278 | 21; 24; 59 | 33/37; 42/70; 135/844 | 99; 106; 401 | 1.06; 1.08; 1.06 | 0; 0; 0 |  |
| `fleet-growth` | 41/41; 31/31; 187/187 | 191; 272; 1188 | 25; 26; 249 | 48/51; 52/58; 668/311 | 139; 159; 1860 | 1.08; 1.06; 1.06 | 54; 61; 50 | 0.8; 0.9; 0.9 |

## Two paths and followers, against 0.2.0

Three passes on one 32-vCPU machine, at `2de4c93` with default settings and 25 ms store latency. Each pass ran `rack-loss` with
the nodes and writers of `d3bd052` under the new harness, then the new `rack-loss`, the roofline and 20 s of `reference-fleet`.
Fault runs lasted 35 s, with the fault from 19 to 29 s. There was time for `source-loss` only at the end of the first pass. The host
withheld 13, 106 and 52 s of vCPU time from the runs of 0.2.0, and 224, 82 and 18 s from the rest of each pass.

Every record was acknowledged and no read failed. The only violations were unmet `expect` bounds. Times are in ms, and
cores and memory are those of log nodes / page servers / writers / the broker.

| Run | Stall p99 / max | Read stall p99 / max | Commit p50 / p99 / p99 in the fault | Delivery p99 outside / in the fault | First record p99 | `get_page` p99 |
|---|---|---|---|---|---|---|
| 0.2.0 `rack-loss` 1 | 6,849 / 7,340 | | 48 / 156 / 897 | 60 / 5,636 | 475 | 293 |
| 2 | 6,586 / 6,881 | | 98 / 455 / 1,769 | 194 / 5,177 | 1,753 | 889 |
| 3 | 6,554 / 7,012 | | 79 / 236 / 635 | 97 / 5,145 | 733 | 459 |
| `rack-loss` 1 | 65.3 / 166 | 105 / 173 | 17 / 29.8 / 116 | 10.0 / 16.3 | 70 | 9.3 |
| 2 | 58.4 / 136 | 159 / 283 | 20 / 43.0 / 186 | 10.9 / 18.9 | 100 | 13.6 |
| 3 | 48.9 / 209 | 123 / 266 | 16 / 25.5 / 130 | 9.4 / 17.2 | 65 | 9.0 |
| `source-loss` | 236 / 453 | 438 / 487 | 34 / 1,073 / 1,581 | 58 / 80 | 1,524 | 219 |
| `reference-fleet` 1 | | | 15 / 25.2 | 9.5 | 65 | 8.3 |
| 2 | | | 17 / 31.5 | 10.1 | 77 | 9.1 |
| 3 | | | 17 / 26.9 | 9.7 | 68 | 8.8 |
| Roofline 1 | 16.4 / 18.2 | | 13 / 23.5 / 24.0 | 14.3 / 15.0 | | |
| 2 | 16.9 / 18.6 | | 13 / 23.9 / 24.3 | 14.4 / 15.3 | | |
| 3 | 16.7 / 18.8 | | 13 / 23.9 / 24.2 | 14.4 / 15.2 | | |

| Run | Cores | Peak MiB | Load ratio | Source repair | Catch-up | Generator lag p99 | Saturated |
|---|---|---|---|---|---|---|---|
| 0.2.0 `rack-loss` 1 | 16.3 / 5.80 / 4.04 / 0.43 | 130 / 139 / 125 / 176 | 1.17 | 1,012 | 3,637 | | Store |
| 2 | 14.7 / 5.53 / 3.57 / 0.46 | 123 / 142 / 148 / 178 | 1.09 | 1,020 | 3,247 | | Store |
| 3 | 15.5 / 5.53 / 3.74 / 0.41 | 129 / 144 / 121 / 176 | 1.08 | 1,020 | 2,298 | | Store |
| `rack-loss` 1 | 12.3 / 6.84 / 2.86 / 0.43 | 332 / 312 / 114 / 191 | 1.03 | 5,079 | 6,555 | 23 | Store |
| 2 | 12.3 / 6.59 / 2.86 / 0.45 | 285 / 310 / 119 / 192 | 1.03 | 5,046 | 6,478 | 38 | Both |
| 3 | 11.9 / 6.43 / 2.74 / 0.44 | 328 / 323 / 117 / 192 | 1.03 | 4,751 | 6,833 | 32 | Both |
| `source-loss` | 13.3 / 6.21 / 2.99 / 0.45 | 319 / 284 / 138 / 186 | 1.03 | 5,341 | 6,951 | 463 | Both |
| `reference-fleet` 1 | 11.1 / 5.03 / 1.83 / 0.41 | 258 / 248 / 114 / 185 | | | | 6 | |
| 2 | 11.8 / 5.45 / 1.99 / 0.45 | 349 / 207 / 115 / 183 | | | | 8 | Store |
| 3 | 11.2 / 5.05 / 1.86 / 0.40 | 321 / 245 / 116 / 184 | | | | 6 | |
| Roofline 1 | 4.60 / 0.97 / 1.31 | | | | | | |
| 2 | 4.98 / 1.06 / 1.43 | | | | | | |
| 3 | 4.89 / 1.03 / 1.38 | | | | | | |

- Without the broker, the fleet used 2.61, 2.58 and 2.48 times the roofline's CPU.
- The calm stall was `null` in every run. The lead-in was sized for the fault and `recovery_time`, 13 s, but the period also
  covers catch-up. That fitted on a tiny fleet, which catches up in 0.6 s. A full-size run needs the fault at 25 s or later.
- `source-loss` had delays of up to 262 ms before its fault, and five source changes outside it, where no other run had any. Host
  contention is the suspect, but the withheld time is known only for the whole pass.
- The writers of 0.2.0 do not report their lag, so their saturation is unknown.
