# A few hundred appends a second delayed a writer that waits for each commit

**Found by** a model tester of stress loads, with `closed-loop-writer`.

**Symptom.** On a busy machine, one writer's median commit rose from 0.7 to 7.8 ms beside 300 clients with two appends a second each.

**Cause.** A pause followed every iteration with messages of four timelines. A pause of 8 ms collects five at that rate, so it sustained itself, and saved only about 500 wake-ups a second.

**Fix.** The pacer counts the timelines of a whole interval, over however many iterations, and pauses from 16. Raising the count for one iteration was the first idea. A loop without pauses
rarely has that many in one iteration, so it would not have started to batch.

**Result.** The case's medians in ms, alone and loaded, on a shared machine. Its bound is 2.5 times.

| Load average | Build | Alone | Loaded |
|---|---|---|---|
| Not recorded | Before | 0.7 | 7.8 |
| About 250 | After | 1.3 | 3.5, which fails |
| 110 | After | 0.9 | 0.9 |
| 196 | After | 0.8 | 1.1 |
| 105 | After, with `batch_interval` of 0 | 0.8 | 0.8 |

The failed run had a p99 of 12 ms also without the clients. It was not traced.

**Cost.** Nodes with 500 to 2,000 messages a second no longer batch on a busy machine. That was not measured. Above that rate, such a writer still waits for the interval.

**Test.** `pauses_follow_the_timelines_in_an_interval_and_not_those_in_an_iteration`.
