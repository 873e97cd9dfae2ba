# Two paths for each record

## Problem

With one source per timeline, a rack's failure stalled delivery for the suspicion timeout: 309 ms at p99, and 1.3 s when the
source stayed responsive but lost its writer or its disk. The target is 30 ms at p99 and 100 ms at worst, for at most 10%
more log node CPU and 10% more bytes on bulk timelines.

## Options

A fifth of the reference fleet (18 log nodes, 10 page servers with followers, 40,100 timelines) on a quiet 8-core machine.
One rack is frozen for 6 s, in a run of 28 s. All rows use one build, at about `5f94ed6` and without LTO. The first two rows
add an uncommitted two-line patch that leaves the second slot empty. The third and fourth set `source_max_copy_rate` to 0
and to its maximum. Each row is one run, so only the stalls differ by more than the noise.

| Option | Stall p99 / maximum, ms | Calm stall, ms | Log node cores | Page server cores | Peak RSS of log node, page server, MiB | Bulk bytes |
|---|---|---|---|---|---|---|
| One source, 300 ms timeout | 305 / 352 | 11.6 | 1.97 | 1.01 | 105, 170 | |
| One source, 80 ms timeout, 25 ms heartbeats | 103 / 134 | 12.0 | 2.44 | 1.19 | 110, 170 | |
| Notices and a hedged fetch | 24.6 / 27.1 | 11.1 | 2.28 | 1.29 | 105, 170 | |
| A second copy | 11.6 / 14.3 | 11.1 | 2.43 | 1.24 | 107, 174 | 2.002 |
| **A copy up to 256 KiB/s, notices above** | 11.6 / 17.3 | 10.6 | 2.36 | 1.19 | 105, 179 | 1.003 |

"Bulk bytes" is what a page server's sockets received over the offered bytes, in a separate run without faults: four timelines
at 2.5 MiB/s each, for 10 s. In the scripted test that delays the two sources in turn, hedges stay below 1.1.

A notice is a message like a small copy, and costs about as much. So notices alone save little, and their hedge delay puts the
stall at 2.2 times the calm one. The rate is checked per stream and not per message, because a bulk timeline can consist of small
appends. The replica checks it, so that a burst needs no new subscription.

The second source costs 20% of log node CPU in this table, which misses the target. A slightly earlier build used 2.12 to 2.32
cores in four runs with two sources, which would be 8 to 18%, and 2.99 while disks hung. With followers, each record has two
more messages, not one.

## Other faults

The same fleet with default settings, one run each. "Repair" lasts from the fault until the last of the rack's streams has moved.
No run changed a source outside its fault, and the survivors' load ratio was at most 1.04.

| One rack's log nodes | Stall p99 / maximum, ms | Calm stall, ms | Repair, s |
|---|---|---|---|
| Frozen | 12.5 / 19.3 | 11.1 | 5.1 |
| Frozen while the broker is down | 12.4 / 25.3 | 12.4 | 4.1 |
| Killed | 11.1 / 14.7 | 10.2 | 3.1 |
| Disks hang | 12.4 / 18.7 | 11.7 | 4.8 |
| Cut off from the writers | 11.7 / 14.7 | 10.6 | 6.0, the end of the fault |
| Cut off one way from the page servers | 13.3 / 23.8 | 12.4 | 4.9 |
| Links gain 80 ms | 11.4 / 14.0 | 11.2 | 4.3 |

A rolling restart of every node misses the target, at 207 / 260 ms. The peaks that were inspected follow restarts of page servers,
and that run also had delays of 60 ms before its first restart. It changed 459 sources outside its fault windows, which was not
analysed. Its load ratio was at most 1.08, and 1.02 at the end.

## Decisions

- **The fetch is a subscription.** A `read` has no term or epoch, and would repeat the hedge delay for each record of an outage.
  Making the standby a second primary reuses every check, and the next first delivery decides which one is demoted.
- **Lateness is a sum that one timely arrival resets.** A count of late records was rejected on paper: if a busy machine makes 5% of
  them late, three in a row occur 25 times a second in the reference fleet. A sum of 1 s needs a source that is never on time. The
  same sum per node moves quiet timelines, which alone would need 13 s to show 80 ms. Only delivered bytes start a measurement,
  because a notice always overtakes bulk data. Overload still makes one replica trail, so under heavy load only a full second counts.
- **No polls.** A commit is on two of three replicas, so on at least one source. That is also why one source is not a setting:
  without a broker, nothing would reveal that it has lost its writer.
- **Balance by load, not by a fixed pair.** Returning to the first pair would keep the imbalance of a start or a bulk creation. The
  rule that made a new timeline wait for its chosen node is gone too. At 250 moves a second the ratio was still 1.15 six seconds
  after a rack's return, too slow for a rolling restart, so the rate is 500.

## What the checks find

The model drives the real consumer through every order of 9 steps (173,604 states). It fails when a standby's term or position is
trusted. Removing the term check for standbys passed 1,000 random simulation seeds, so a directed test now delays a standby's copy
past an election. It fails with that check removed.

`0a1802b` removed adaptive detection, the polls, and the separate rules for lagging and slow sources.
