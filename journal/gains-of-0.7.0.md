# What the work on speed gained on an idle machine

Each comparison ran on a fresh, otherwise idle virtual machine with 32 cores of an AMD EPYC and 128 GiB, on its disk. The commits alternated, start first, three times each, without a warmup run.
The build is `cargo build --release -p walbroker`, and each run is `walbroker scenario run scenarios/NAME.toml`. The changes are measured only together. `vcpu_wait_s` is the vCPU time that the host withheld. Figures are rounded to two decimals.

## `rack-loss`

Start `c8337474c650`, candidate `c6d3cc64a1da34b2277d195ce2e4003f604a1ad2`.

| Report key | Start 1 | Start 2 | Start 3 | Candidate 1 | Candidate 2 | Candidate 3 | Candidate's median against the start's range |
|---|---|---|---|---|---|---|---|
| `failover_stall_p99_ms` | 602.11 | 156.67 | 178.18 | 477.18 | 411.65 | 303.1 | inside |
| `failover_stall_max_ms` | 860.16 | 251.9 | 276.48 | 999.42 | 507.9 | 610.3 | inside |
| `calm_stall_p99_ms` | 20.99 | 16 | 12.54 | 14.85 | 19.2 | 843.78 | inside |
| `worst_stall_ms` | 860.16 | 251.9 | 276.48 | 999.42 | 507.9 | 2031.62 | **above** |
| `read_stall_p99_ms` | 786.43 | 301.06 | 370.69 | 827.39 | 518.14 | 1073.15 | **above** |
| `read_stall_max_ms` | 876.54 | 329.73 | 444.42 | 1032.19 | 729.09 | 1171.46 | **above** |
| `calm_read_stall_p99_ms` | 46.59 | 48.38 | 21.76 | 37.12 | 66.05 | 929.79 | **above** |
| `commit_p50_ms` | 18.43 | 22.53 | 18.56 | 24.83 | 18.82 | 21.25 | inside |
| `commit_p99_ms` | 62.46 | 92.16 | 58.88 | 80.9 | 59.14 | 2072.57 | inside |
| `commit_in_faults_p50_ms` | 33.53 | 22.02 | 22.14 | 62.72 | 19.84 | 47.87 | **above** |
| `commit_in_faults_p99_ms` | 823.3 | 753.66 | 520.19 | 1343.49 | 872.45 | 1064.96 | **above** |
| `commit_in_faults_max_ms` | 1728.51 | 1286.14 | 1212.42 | 2146.3 | 1277.95 | 1843.2 | **above** |
| `idle_first_record_p99_ms` | 137.22 | 209.92 | 131.07 | 181.25 | 135.17 | 2785.28 | inside |
| `idle_first_record_in_faults_p99_ms` | 1081.34 | 974.85 | 868.35 | 1654.78 | 1179.65 | 1482.75 | **above** |
| `records_acked` | 18012821 | 18012071 | 18011995 | 18012901 | 18012821 | 18013813 | **above** |
| `records_failed` | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| `records_refused` | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| `reads_failed` | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| `violation_count` | 4 | 4 | 4 | 4 | 4 | 4 | inside |
| `source_changes_outside_faults` | 0 | 0 | 1 | 0 | 1 | 21047 | inside |
| `catch_up_ms` | 8462.89 | 5822.94 | 4468.35 | 12498.55 | 6884.72 | 7539.91 | inside |
| `log_node_cores` | 14.7 | 14.49 | 14.23 | 14.75 | 14.59 | 14.55 | inside |
| `page_server_cores` | 7.83 | 7.83 | 7.74 | 7.37 | 7.22 | 7.14 | **below** |
| `log_node_peak_rss_mib` | 183.61 | 182.96 | 181.12 | 196.02 | 194.88 | 192.73 | **above** |
| `page_server_peak_rss_mib` | 268.51 | 263.45 | 264.91 | 269.61 | 264.3 | 267.4 | inside |
| `write_amplification` | 3.01 | 2.96 | 3.04 | 3.07 | 3.06 | 3.02 | **above** |
| `read_amplification` | 0.88 | 0.89 | 0.89 | 0.16 | 0.16 | 0.16 | **below** |
| `checkpoint_traffic_ratio` | 1.43 | 1.42 | 1.41 | 1.41 | 1.43 | 1.43 | inside |
| `generator_lag_p99_ms` | 532.48 | 378.88 | 165.89 | 1245.18 | 466.94 | 1105.92 | **above** |
| `store_lag_p99_ms` | 8.32 | 5.31 | 5.89 | 6.94 | 7.78 | 9.22 | inside |
| `vcpu_wait_s` | 1.41 | 1.28 | 1.3 | 11.19 | 1.36 | 1.61 | **above** |
| `wall_s` | 125.0 | 123.1 | 123.2 | 123.4 | 124.9 | 122.9 | inside |

Every run's four violations are `unmet_expectation`, for the scenario's four stall bounds, and the generator was saturated in all six runs, so the delays are not the fleet's alone.
**Worse medians:** commit in the fault (p50 48 ms against 22 to 34, p99 1,065 against 520 to 823, maximum 1,843 against 1,212 to 1,729), wake-up p99 in the fault (1,483 against 868 to 1,081), read stall (p99 827 against 301 to 786, maximum 1,032 against 330 to 877, calm 66 against 22 to 48), worst stall (999 against 252 to 860), generator lag (1,106 against 166 to 532), log node memory (195 MiB against 181 to 184), write amplification (3.06 against 2.96 to 3.04) and withheld time; candidate run 3 also had a calm commit p99 of 2.1 s and 21,047 source changes outside the fault, with only 1.6 s withheld, which is not diagnosed.
**Better medians:** read amplification (0.16 against 0.88 to 0.89) and page server cores (7.22 against 7.74 to 7.83).


## `zone-return` and `region-slice`

Start `c8337474c650`, candidate `20225e069d3ddd21736aab920799eb82a5a5eec3`. `zone-return` ran first in each run, and `region-slice` followed only in rounds 1 and 2.
No timeout expired, and every scenario run exited 1. `vcpu_wait_s` covers a whole run, so both scenarios together in rounds 1 and 2.

### `zone-return`

The rows from `append_failed` to `unmet_expectation` are violations by kind. `calm_stall_p99_ms` was `null` in every run.

| Report key | Start 1 | Start 2 | Start 3 | Candidate 1 | Candidate 2 | Candidate 3 | Candidate's median against the start's range |
|---|---|---|---|---|---|---|---|
| `failover_stall_p99_ms` | 2703.36 | 5111.81 | 48758.78 | 121.86 | 282.62 | 2211.84 | **below** |
| `failover_stall_max_ms` | 5537.79 | 8028.16 | 56885.25 | 276.48 | 456.7 | 3702.78 | **below** |
| `read_stall_p99_ms` | 2506.75 | 4915.2 | 20185.09 | 120.83 | 284.67 | 1949.7 | **below** |
| `read_stall_max_ms` | 3653.63 | 8028.16 | 20185.09 | 272.38 | 432.13 | 2473.98 | **below** |
| `commit_p50_ms` | 163.84 | 5.79 | 565.25 | 16.77 | 12.35 | 522.24 | inside |
| `commit_p99_ms` | 7700.48 | 675.84 | 8028.16 | 4620.29 | 1097.73 | 9830.4 | inside |
| `commit_in_faults_p50_ms` | 24.45 | 23.94 | 872.45 | 11.33 | 15.1 | 94.21 | **below** |
| `commit_in_faults_p99_ms` | 4079.62 | 4816.9 | 8716.29 | 634.88 | 3702.78 | 5505.02 | **below** |
| `commit_in_faults_max_ms` | 7307.26 | 7733.25 | 32899.07 | 14614.53 | 12648.45 | 24379.39 | inside |
| `idle_first_record_p99_ms` | 387.07 | 294.91 | 1073.15 | 618.5 | 327.68 | 745.47 | inside |
| `idle_first_record_in_faults_p99_ms` | 8060.93 | 11272.19 | 23724.03 | 305.15 | 524.29 | 1007.62 | **below** |
| `records_acked` | 25359847 | 25043427 | 20012117 | 25053663 | 25371241 | 22902150 | inside |
| `records_failed` | 568882 | 883043 | 5914353 | 872807 | 555229 | 3022206 | inside |
| `records_refused` | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| `reads_failed` | 0 | 0 | 1313 | 0 | 0 | 0 | inside |
| `violation_count` | 568904 | 883294 | 8463202 | 872818 | 555236 | 3022261 | inside |
| `append_failed` | 568882 | 883043 | 5914353 | 872807 | 555229 | 3022206 | inside |
| `late_commit` | 17 | 246 | 922 | 7 | 2 | 50 | **below** |
| `late_delivery` | 0 | 0 | 2546609 | 0 | 0 | 0 | inside |
| `unreadable` | 0 | 0 | 1313 | 0 | 0 | 0 | inside |
| `unmet_expectation` | 5 | 5 | 5 | 4 | 5 | 5 | inside |
| `source_changes_outside_faults` | 10472 | 11214 | 10097 | 19647 | 26 | 8212 | **below** |
| `catch_up_ms` | 61566.48 | 54658.81 | 85283.09 | 16887.07 | 32151.28 | 54672.63 | **below** |
| `log_node_cores` | 6.91 | 7.06 | 5.44 | 6.99 | 6.87 | 5.71 | inside |
| `page_server_cores` | 3.81 | 3.62 | 3.48 | 3.17 | 3.1 | 3.04 | **below** |
| `log_node_peak_rss_mib` | 812.33 | 1014.56 | 869.79 | 858.76 | 908.79 | 858.35 | inside |
| `page_server_peak_rss_mib` | 5864.48 | 5885.16 | 5242.52 | 6009.73 | 6133.39 | 5657.06 | **above** |
| `write_amplification` | 2.18 | 2.27 | 1.92 | 2.22 | 2.23 | 1.96 | inside |
| `read_amplification` | 1.4 | 1.43 | 1.24 | 0.49 | 0.5 | 0.51 | **below** |
| `checkpoint_traffic_ratio` | 1.84 | 1.94 | 2.44 | 1.36 | 1.35 | 1.57 | **below** |
| `generator_lag_p99_ms` | 19.97 | 12.61 | 409.6 | 8.57 | 8.26 | 175.1 | **below** |
| `store_lag_p99_ms` | 5.89 | 4.83 | 17.15 | 4.7 | 4.67 | 11.33 | **below** |
| `vcpu_wait_s` | 6.5 | 213.49 | 2255.36 | 19.19 | 4.06 | 1002.81 | inside |
| `wall_s` | 210 | 205 | 244 | 221 | 215 | 218 | inside |

**Both commits fail this scenario in every run:** the candidate failed 0.56 to 3.0 million appends (start: 0.57 to 5.9 million) and had `late_commit` violations, its calm commit p99 was 1.1 to 9.8 s, and round 3 is disturbed by 2,255 and 1,003 s of withheld time and a saturated generator.
**Worse median:** page server memory (6,010 MiB against 5,243 to 5,885); the longest commit in the fault is inside the range only through the disturbed round, and was higher in rounds 1 and 2 (14.6 and 12.6 s against 7.3 and 7.7).
**Better medians:** stall p99 (283 ms against 2,703 to 48,759) and its maximum, read stalls, commit p50 and p99 in the fault (p99 3,703 ms against 4,080 to 8,716), wake-up p99 in the fault (524 against 8,061 to 23,724), late commits, catch-up (32 s against 55 to 85), page server cores, read amplification (0.50 against 1.24 to 1.43), checkpoint traffic (1.36 against 1.84 to 2.44), source changes outside the fault, and the lag of the generator and the store.

### `region-slice`, two runs of each commit

Every violation is `unmet_expectation`. The median of two runs is their mean.

| Report key | Start 1 | Start 2 | Candidate 1 | Candidate 2 | Candidate median against the start range |
|---|---|---|---|---|---|
| `failover_stall_p99_ms` | 16.77 | 259.07 | 10.43 | 12.8 | **below** |
| `failover_stall_max_ms` | 39.17 | 272.38 | 15.94 | 24.19 | **below** |
| `calm_stall_p99_ms` | 6.4 | 327.68 | 4.26 | 3.9 | **below** |
| `read_stall_p99_ms` | 20.35 | 259.07 | 13.95 | 15.94 | **below** |
| `read_stall_max_ms` | 32.77 | 272.38 | 18.56 | 25.6 | **below** |
| `commit_p50_ms` | 2.26 | 9.73 | 2.1 | 2.08 | **below** |
| `commit_p99_ms` | 6.85 | 1146.88 | 5.44 | 5.82 | **below** |
| `commit_in_faults_p50_ms` | 3.15 | 19.45 | 2.46 | 2.42 | **below** |
| `commit_in_faults_p99_ms` | 24.83 | 288.77 | 14.53 | 10.69 | **below** |
| `commit_in_faults_max_ms` | 50.43 | 761.86 | 33.79 | 28.8 | **below** |
| `idle_first_record_p99_ms` | 13.44 | 454.66 | 11.01 | 11.39 | **below** |
| `idle_first_record_in_faults_p99_ms` | 54.53 | 647.17 | 32 | 25.98 | **below** |
| `records_acked` | 9972513 | 9972928 | 9972856 | 9972513 | inside |
| `records_failed` | 0 | 0 | 0 | 0 | inside |
| `records_refused` | 0 | 0 | 0 | 0 | inside |
| `reads_failed` | 0 | 0 | 0 | 0 | inside |
| `violation_count` | 1 | 8 | 1 | 1 | inside |
| `source_changes_outside_faults` | 0 | 5 | 0 | 0 | inside |
| `catch_up_ms` | 5429.82 | 10986.16 | 6461.16 | 7005.32 | inside |
| `log_node_cores` | 3.02 | 3.02 | 2.85 | 2.82 | **below** |
| `page_server_cores` | 1.88 | 1.86 | 1.71 | 1.69 | **below** |
| `log_node_peak_rss_mib` | 665.49 | 677.19 | 749.63 | 721.44 | **above** |
| `page_server_peak_rss_mib` | 2723.28 | 2680.82 | 2817.43 | 2836.61 | **above** |
| `write_amplification` | 2.09 | 1.97 | 2.05 | 2.05 | inside |
| `read_amplification` | 0.82 | 0.85 | 0.28 | 0.28 | **below** |
| `checkpoint_traffic_ratio` | 1.36 | 1.35 | 1.19 | 1.22 | **below** |
| `generator_lag_p99_ms` | 4.05 | 13.95 | 3.52 | 3.9 | **below** |
| `store_lag_p99_ms` | 2.88 | 5.98 | 2.7 | 2.61 | **below** |
| `vcpu_wait_s` | 6.5 | 213.49 | 19.19 | 4.06 | inside |
| `wall_s` | 162 | 159 | 156 | 156 | **below** |

**Worse medians:** log node memory (736 MiB against 665 to 677, bound 768) and page server memory (2,827 MiB against 2,681 to 2,723).
**Better medians:** every stall, commit and wake-up latency (stall p99 11.6 ms against 17 to 259; commit p99 in the fault 12.6 against 25 to 289), log node cores (2.84 against 3.02, the candidate's only missed bound, 1.8), page server cores (1.70 against 1.86 to 1.88), read amplification (0.28 against 0.82 to 0.85), checkpoint traffic (1.21 against 1.35 to 1.36), and the lag of the generator and the store.
The host withheld 213 s in start run 2, so only start run 1 is an undisturbed baseline, and against it the candidate's catch-up was slower (6.5 and 7.0 s against 5.4).
