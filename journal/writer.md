# The writer, and commits during a failure

## Problem

Commit p99 rose up to 4.8 times while a rack failed and returned. Writers used 4.3 cores on the reference fleet, against
1.8 for the roofline, and the first record on an idle timeline took 569 ms at p99. Several paths waited for a silent node.

A fifth of the fleet ran on 8 cores: 18 log nodes, 10 page servers and 2 writers. Every figure is one run, and log nodes
changed between the rows too, so only the writer cores belong to this work alone.

| Version | Writer cores | Commit p99, ms | Idle first record p99, ms |
|---|---|---|---|
| gRPC sessions | 0.93 | 207 | 532 |
| Framed sessions | 0.71 | 72 | 211 |
| Dense state, opening in one round trip | 0.44 | 25 | 65 |

## Cost

System calls were 18% of a writer's profile, and the allocator 16%. Most of the rest was cache misses: a boxed timeline
that was looked up twice per acknowledgement, and three lookups and a plan entry per record in the generator. Both now
keep contiguous state and load it for a batch in one pass, and small records share an allocation. These changes were
measured together. An inline buffer was rejected on paper: releasing one record at a time from it is quadratic.

Commits are announced before `next_events` returns. That would double the messages of a writer that waits for each
commit, so timelines without a page server wait 2 ms for an append to carry the announcement. It did not bring pgbench
level with `pg_receivewal`: 0.60 to 0.75 of its rate with 8 clients, and 0.78 to 1.29 with one, in three 5 s runs each.

## A dead writer's last record

| Option | Result |
|---|---|
| A shorter tail recovery timeout | Needs four round trips after the timeout, and fences a writer that was only descheduled. Not built |
| Replicas acknowledge to each other | A message per append between every pair. Not built |
| Compare states after 80 ms of silence | Chosen. Two replicas in one term are the evidence on which the writer commits, so a false alarm costs two requests |

If only one surviving replica has the record, tail recovery still takes over a second.

## Opening

An opening took three round trips before the first append: votes, the announcement, and its confirmation among the
replicas. Replicas now ask their peers when they vote, and a writer whose members all voted with the same committed log
sends its first append behind the announcement.

Running the confirmation's timeout on each tick exposed a wrong assumption: 100 ms had really been up to 350 ms, and a
member that held its vote behind a rival's announcement needed that time to object. A member that responds now gets
400 ms. Dropping the wait for a silent member was rejected, because it is the only defence against a false commit.

## Bursts

With the changes above, a killed rack raised commit p99 by 2% on the fifth of the fleet. After flow control was added,
full-size runs showed ratios of 3.8 to 7.9, on a machine that was three quarters busy before the fault.

- Flow control took a frozen node, and a returning one that fetches its gaps, for a congested session.
- Takeovers were urgent fetches. In the deferred window of 64 they still took 5 more cores for a second, and catch-up
  took 3.3 s. The window is now 24.

Full size on 32 cores, with a fault of 8 s in a run of 34 s. Each row is one run, without link-time optimization.

| Fault | Version | Stall p99 / max, ms | Commit p99 calm / in the fault, ms | Catch-up, s | Writer cores |
|---|---|---|---|---|---|
| Frozen | Before | 24 / 73 | 44 / 167 | 3.2 | 2.9 |
| | After both changes | 21 / 47 | 36 / 154 | 7.1 | 2.9 |
| Killed | Before | 30 / 57 | 56 / 285 | 4.0 | 2.7 |
| | After both changes | 20 / 94 | 30 / 161 | 7.0 | 2.8 |

The commit ratio is still 4.3 to 5.3, so these two were not its main cause, which is unknown. The generator ran 27 to
35 ms late at p99, and log nodes and page servers took 20 of the 32 cores. A series of commit latency over time would
show which phase is slow.
