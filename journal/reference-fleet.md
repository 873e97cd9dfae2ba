# The reference fleet on one machine

Every run used a release build on a 32-vCPU virtual machine that ran nothing else. None had a violation. Times are in ms.

| Commit | Scenario | Stall p99 / max | Delivery p99 | Commit p99 outside / in faults |
|---|---|---|---|---|
| b3ba4ca | `source-loss` | 375 / 516 | 34 | 83 / 360 |
| b3ba4ca | `source-loss` | 311 / 340 | 20 | 40 / 266 |
| b3ba4ca | `source-loss` | 315 / 358 | 22 | 49 / 356 |
| b3ba4ca | `source-loss-broker-down` | 309 / 336 | 21 | 43 / 194 |
| b3ba4ca | `source-loss-broker-down` | 311 / 338 | 22 | 49 / 141 |
| b3ba4ca | `source-loss-broker-down` | 309 / 342 | 22 | 48 / 136 |
| 26d9b5e | `rack-bounce` | 301 / 524 | 70 | 181 / 913 |
| 26d9b5e | `broker-restart` | | 49 | 126 / 81 |
| 26d9b5e | `rack-outage` | 222 / 305 | 22 | 51 / 176 |
