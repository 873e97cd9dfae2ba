# Two ordinary incidents: exclusion without the store, and trusted reboots

## Problem

1. A node dies during a store outage, and a peer reboots 30 s later. No exclusion could commit, so the timeline stayed stopped after the
   store was back, until the dead node returned.
2. A machine with local NVMe cannot be rolled back, yet its reboot beside a dead node waited, as did any reboot during a store outage.

## Exclusion without the store

An exclusion is only a higher generation, and generations already spread between nodes by maximum. The safety argument uses the catalog
for two other things: a starting node reads the returns, and a returning node reads the disk generations. So a node may raise a peer's
epoch by itself. The catalog must then accept an exclusion or admission several epochs ahead, which 0.5.0 would refuse, so it waits for the format gate.

The model has the new steps `ExcludeLocally` and `CommitExclusion`, in place of the catalog's exclusion. No property failed.

| Model | States |
|---|---|
| An undetected restore; a return | 675,024; 463,982 |
| The excluded node restarts; a return and an undetected restore | 694,333; 952,780 |
| A second exclusion | 13,173,738 |
| A return and a reboot; a return and two wipes | 9,956,528; 3,093,975 |
| Two bytes; rival writers; corruption and a reboot | 1,687,051; 1,294,912; 3,737,621 |

Not modelled: a local exclusion during a move. The random simulation has both.

| When to exclude locally | Verdict |
|---|---|
| Always, at 4 s, with the commit | My first choice, and simpler. Rejected on paper: a return needs the store or all peers, so during an outage each restart that takes 4 s would leave a node that a second failure blocks. Without the exclusion it would have served. |
| **At 15 s, if the catalog has none** | Chosen. It covers the incident, and a restart or a short pause causes none. |

The cost remains for a node that is away for over 15 s during an outage, and returns beside a dead peer: its timelines wait for the store.
That stop ends with the outage, which the incident's did not.

## Trusted reboots

| Option | Verdict |
|---|---|
| Take a new generation, and skip the reconciliation | Safe in the model (1,572,109 states). But it needs the store, and is a third kind of start. |
| **Treat the start as a warm restart** | Chosen. No rule changes, and it needs no store. |

It applies only to a disk with fingerprints, without a torn write, and without an interrupted registration, which may have taken the next generation.
It skips the check of the write counter, which would wait for the store. A power loss under load often tears the last write, and that disk still
reconciles, because a torn write cannot be told from a corrupt, acknowledged one.

It is off by default: a block-level snapshot equals a disk that has lost power, and would then vote without its promises.
