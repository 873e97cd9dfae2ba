# On a saturated machine, catalog commits slowed to one a second after restarts

**Found by** `scenarios/upgrade.toml`, while other builds kept 32 cores at a load of 50 to 280. Three of six runs failed. In one, a rebooted node needed 28 s to register, and 82 commits were late by
up to 20 s. In two, the scenario's creations fell minutes behind. The store's log showed three to five nodes that tried each version, most from an outdated one.

**Reproduction.** That scenario with one binary for both releases, on two cores beside six or seven busy loops of the nodes' priority, and a build that logs each step of a commit.

| Cause | Evidence | Fix |
|---|---|---|
| The catalog shared a log node's main thread with uploads, comparisons and the lookups that verify its peers' objects. A runtime polls its tasks in turn, so each of a commit's many steps waited for all of them. | After a rack's power loss, one committer took 3.2 s from its check of the predecessor to its PUT, at 25 ms for each request. It applied its own exclusion 5 s after a page server had stored it. Page servers committed in 0.3 s meanwhile. | Those tasks have a thread and connections of their own. |
| Each caller chose a committer by its own timeouts, and returned to the first, however slow | Four committers had proposals at once | Callers prefer the author of the last batch, which its id names. The fastest node wins a race, and so keeps the work. |
| A loser raced again, and found its loss only after three reads | PUTs of versions that were five behind | A race ends when the winner's batch arrives by any path, and the loser passes its proposals to the winner. |
| A node's count of lost races ended only with a win. After two lost hedges, each further one paused the winner for up to 2 s, although the loser had nothing left to commit. | By reading | The count is for each proposal. |

Milliseconds from a proposal until its author has the outcome. Each pair ran side by side, on a machine with a load of 170 to 320 from other work.

| Build | Busy loops | Batches; lost races | Client, p50 / p99 | Registrations, exclusions and admissions, p50 / maximum | Other changes of nodes, p50 / p99 |
|---|---|---|---|---|---|
| Before | 6 | 441; 83 | 361 / 2,622 | 644 / 3,132 | 529 / 3,487 |
| All but the thread | 6 | 457; 43 | 460 / 4,099 | 1,091 / 7,443 | 620 / 5,500 |
| Before | 7 | 415; 93 | 254 / 5,199 | 803 / 4,324 | 473 / 12,278 |
| All fixes | 7 | 666; 27 | 319 / 1,659 | 662 / 1,411 | 432 / 2,667 |

The third row's low median for the client comes from its backlog, which it committed after the load. In the faults it stored 1.0 to 3.0 batches a second, and the last row 2.0 to 4.1.

**A wrong guess** was that the races were the whole cause. Their fixes halved the lost races, and shortened nothing: the races were mostly a symptom of the slow thread.

**Cost.** One more thread in each node, and a second pool of connections to the store. A page server can stay the committer for 64 versions or more, and reads the tombstone archive from the store.

**Tests.** `callers_prefer_the_committer_that_has_written_the_last_batch`, `race_is_lost_as_soon_as_the_winner_arrives`, `only_the_second_loss_of_one_proposal_pauses_the_winner`,
`committer_that_loses_every_race_passes_its_proposals_to_the_winner`, `store_task_uses_no_connection_of_another_thread`.

## Earlier failures under load

Each ran before and after the fixes, side by side, on two cores beside 12 to 30 busy loops.

| Scenario | Before | After |
|---|---|---|
| `small/branches.toml`, seeds 2, 3 and 4: commit p99 in the faults | 14.5, 20.8 and 21.6 s. Seed 2 had [both known symptoms](branches.md): late commits, and a writer that exited because no node answered for the catalog. | 7.6, 10.4 and 8.7 s, without a violation. 475, 28 and 429 appends failed, against 0, 0 and 2, which is not traced. |
| `small/return-without-store.toml` twice, `small/fleet-drain.toml`, `small/rival-writer.toml` | Passed | Passed |

So the single stall of [`return-without-store`](region-slice.md), and the slow drain and opening of the [history check](history-check-0.6.0.md#missed-time-limits), did not reproduce, and no test can show them.

`creation-zone-loss` is unchanged within its noise: a p99 of 995 ms before and 1,458 ms after, in one run each. If the zone falls silent during the creations, the catalog's own p99 fell from 2.9 to 1.0 s.
The first commit still takes 4 s then, because the scenario's writers send no lookup, and wait for their watch's 3 s of silence. The first committer is now the last author, so that scenario may silence another zone than the committer's.
