# Deterministic simulation

## Problem

Real processes run a few fault schedules a minute, and cannot repeat one. Most protocol bugs need three or
four faults in one order.

## Design

`crates/simulation` runs the production log node, writer, consumer, broker and catalog: 5 log nodes, 2 page
servers, 2 writers, 1 or 2 brokers, and up to 4 timelines with 1 KiB segments. A seed picks the settings and
a subset of 15 kinds of fault and fleet change, injects them for 20 s, heals, and demands convergence. Every
fourth seed runs for 45 s with only one faulty log node, and checks the 10 s and 30 s limits throughout.
A seed costs 18 ms of CPU time.

The checkers compare every claim of a commit (acknowledgement, delivery, read, upload, report) with the
simulated disks at that moment. They do not wait for a second fault to turn a missing copy into a loss.

Not simulated: the log store's files, gRPC, page replay, the production drivers, two live processes with one
node id, and exhaustion of the 16 MiB stream window.

## Bugs found and fixed

No run lost an acknowledged byte or delivered a wrong one.

| First seen | Symptom | Cause | Fix |
|---|---|---|---|
| seed 3 | An acknowledged tail is undelivered after 10 s | Tail recovery's own vote counted as writer activity, so the next sweep cancelled it | `15de5e2` |
| seed 22 | A writer waits forever (24 of 1,000 seeds) | Appends behind a gap got no reply if no peer had the missing bytes | `323ad48` |
| seed 369 | A move never finishes | Unverified replicas had no room to fetch, and without them no upload could free room | `cda8667` |
| seed 293 | A tail object leaks | The previous process's PUT landed after the only listing | `a8aa66a` |
| seed 4640 | A false `LogLost` alarm | Misses from before the last peer's answer counted | `c91652b` |
| seed 5054 | Uploads stop on full disks | A replica without the segment never judged the holder stalled, and an unverified one granted nothing | `a1ab2c9` |
| seed 76590 | Two replicas stay unverified | Their target was an uncommitted tail whose only holder was then wiped | `5d09821` |
| seed 157 | Two nodes allocate the same ids (32 of 3,000 seeds), so that two tail recoveries could count as one candidate | A small `xxh3` seed cancelled a small change of the input | `c00c889` |

The last one first looked like a bug in a new checker, which assumed that request ids are unique.

The tests run seeds 0 to 999 and the higher seeds that these fixes cured. A seed's schedule shifts when the
code changes, so five of the fixes were also undone on purpose, to confirm that a test still fails. One did
not (`cda8667`), and got a stricter handwritten test.

Two checks were wrong and were corrected. One demanded that a report's `flush_lsn` is still on the disk,
although the report's own atomic batch may truncate or delete it afterwards. The other forbade reads from a
reconciled replica until its verification was durable, which only votes and acknowledgements need.

## Result of 100,000 seeds

`cargo run --profile simulation --example simulate -- --seed-count 100000 --thread-count 10` at `21c0b22`
took 254 s. The passing seeds cover 35 simulated days, 18.8 million commits, 313,000 lost disks, 209,000
finished moves, 91,000 lease takeovers and 37,000 tail recoveries.

**18 seeds fail.** The checks are unchanged for them, and they are not among the tests.

| Seeds | Failure | Condition |
|---|---|---|
| 15, such as 5540 and 12264 | A timeline does not converge | A node is full, and the uncommitted bytes of its timelines exceed 1/8 of its budget. Such bytes can be neither uploaded nor offloaded, so a replica has no room for the log that it must adopt. The traced cases have 4 KiB disks and 2 KiB in flight per timeline. |
| 30407, 52455 | A segment is not stored within 30 s | One timeline's membership changes 45 and 16 times within 45 s, while one log node is faulty. Each change cancels lease rounds, and each new replica first waits out a presumed grant. |
| 12289 | One replica has a hole in checkpointed bytes | A node is wiped, sends a DELETE for an old tail object, and is restored from a snapshot before that DELETE lands. The other replicas are unaffected. |

An earlier run of 100,000 seeds, at `89ce6bc`, showed one more case (seed 42759). A new writer with seconds
of link delay fenced the old one before it announced its last commit, and its slow election held off tail
recovery for more than 10 s.
