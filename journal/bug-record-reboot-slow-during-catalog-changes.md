# During catalog changes, a rebooted node needed many seconds to register

**Found by** a model tester (recorded histories). A regression from 0.4.0.

**Symptom.** With 120 ms per store request and continuous catalog changes, a rack that rebooted beside a dead one often took over 5 s to serve.

| Cause, from timestamps in a traced build | Fix |
|---|---|
| A refresh needs two reads that end in a 404. A read of announced batches stopped at the announced version, and by then the next was announced. | While a refresh waits and the chain grows, a read asks for three further versions. |
| The listing that confirms the second 404 followed it, so a commit in between voided the read. | The listing precedes the GETs. It still starts after the request. |
| Of several busy committers one wins every race: a commit takes three round trips, and a lost race five. A registration waited 1.5 s at each loser. | A registration, exclusion or admission goes to the next committer too after 0.4 s. The total wait before a direct commit is unchanged. |

The refresh before a registration took a median of 1.24 s and up to 11.4 s (76 samples), and now 0.78 s and up to 1.33 s (116).
Seconds from the start to the commits, in simultaneous runs at a load average of up to 275:

| Build | Median | Maximum | Reboots |
|---|---|---|---|
| 0.4.0 | 2.3 | 8.3 | 12 |
| Before | 7.6 | 11.7 | 12 |
| First two fixes | 6.0 | 13.3 | 12 |
| All fixes | 4.1 | 8.0 | 18 |

On a less loaded machine, 18 reboots with all fixes took 2.1 to 3.2 s.

**Cost.** Up to three more GETs per read of a refresh during commits, and more lost races when a node's change takes over 0.4 s.

**Remaining.** The races are still unfair, so other changes can wait 1.5 s at each losing committer. If listings fail, a refresh still
needs a second without a commit.

**Tried and dropped.** Extending the 1.5 s to 4.5 s while the chain grows, so that the winner runs out of proposals. It kept receiving some,
and 7 of 18 reboots took over 5 s. Refused changes, the first suspect, do cause direct attempts, but those traced mostly found the refusal's batch and wrote nothing.

**Tests.** In the order of the causes: `confirmation_completes_although_a_batch_is_committed_during_each_read`,
`refresh_completes_although_a_batch_is_committed_during_each_listing`, `exclusion_goes_to_the_next_committer_before_the_result_timeout`.

The unfair races are a [known issue](bug-busy-committer-starves-another.md).
