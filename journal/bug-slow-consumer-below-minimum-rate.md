# A consumer below 8 MiB/s slows no writer further (open)

Page servers that their checkpoints limit now have a [lower minimum](overload-beyond-capacity.md).

**Found by.** A model review of the documented limits of 0.4.0.

**Symptom.** A consumer that applies under 8 MiB/s per log node falls behind, and delivery misses its 10 s.

**Cause.** Admission has a minimum rate, so that a consumer never stops commits.

**Failed attempt.** A separate, lower minimum for consumers, in the tests' fleet of real writers and log nodes, with 256 busy timelines of one writer and records of 16 KiB:

| Minimum | Admitted | Longest time without a commit on a timeline, in 20 s |
|---|---|---|
| 8 MiB/s | 8,192 KiB/s | 2.0 s |
| 1 MiB/s | 1,030 KiB/s | 16.0 s |
| 64 KiB/s | 659 KiB/s | 19.9 s |

The writer's backlog then outlasts its timeout of 10 s, so a slow consumer would fail appends. The change also had no effect on 32 sessions, which committed
20 MiB/s at every minimum, because each session's least grant is 128 KiB. A fix needs smaller grants, and a writer's backlog that follows the granted rate.

**Failed attempt for many sessions.** They exceed the rate because each gets a minimum grant per round, and the node forgives a deficit above 200 ms.
A change repaid the deficit of a whole round for up to 2 s, and granted credit to any session that had waited for 2 s. In the same fleet:

| Sessions | Timelines of each | Record | MiB/s, before and after | Longest time without a commit on a timeline, before and after |
|---|---|---|---|---|
| 32 | 1 | 16 KiB | 20, 8 | 0.2 s, 1.3 s |
| 100 | 1 | 16 KiB | 83, 14 | 0.2 s, 2.0 s |
| 16 | 8 | 1 MiB | 80, 11 | 1.7 s, 13.3 s |
| 32 | 64 | 64 KiB | 20, 8 | 6.4 s, 15.0 s |

The last two exceed the writer's timeout, so the change replaced late delivery with failed appends, and was left out. A writer spends its credit on whole appends, one
timeline at a time. It would have to split them, or not time out while it waits for credit, and the clients of 0.4.0 do neither.

**Fix for many sessions.** The waiting sessions now divide 768 KiB into their least grants, so a round stays within the deficit that the node remembers. The writer cuts
an append to its credit, and divides that among its waiting timelines in turns of 4 KiB or more. The smaller grant is a new field, so a client of 0.5.0 keeps
its 128 KiB, and its excess. In the same fleet:

| Sessions | Timelines of each | Record | MiB/s, rounded down | Longest time without a commit on a timeline |
|---|---|---|---|---|
| 32, of one tenant or of 32 | 1 | 16 KiB | 7 | |
| 100 | 1 | 16 KiB | 7 | |
| 16 | 8 | 1 MiB | 7 | 1.6 s |
| 32 | 64 | 64 KiB | 7 | 1.4 s |
| 1 | 256 | 16 KiB | 8 | 0.2 s |
| 1 | 2,048 | 64 KiB | 8 | 6.9 s |

**Why the minimum stays.** With cut appends, a lower one would fail fewer writers than in the first attempt. But one page server gets about 1 MiB/s from each log node of the
region, so any useful minimum would turn its lag into full buffers of writers, and that was not measured. A consumer's signal also lasts as long as it is behind,
so its timelines would fall to the minimum, whatever it can apply.

**Tests.** `many_sessions_keep_to_the_rate_of_a_slow_consumer`, `slow_consumer_starves_none_of_many_timelines_or_large_records`,
`known_issue_slow_consumer_slows_no_writer_below_8_mib_per_second`.
