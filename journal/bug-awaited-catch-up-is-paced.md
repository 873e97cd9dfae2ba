# Catch-up stayed paced although commits waited for it

**Found by** a model tester of the core. The [pacing](slack.md) has caused it.

**Symptom.** A node returned with a lag of 500 MB, and the writers lost their link to another node, which still reached its peers. Commits took up to 21 s.

**Cause.** The replica saw two serving peers, so its fetches obeyed their pauses. A commit that is 500 ms late only raises its rank, because beside saturated peers that holds for most replicas.

**Fix.** A replica's fetches are urgent once its timeline has an uncommitted append and the commit LSN has not advanced at all for 3 s. Slow peers still advance it.

**Result.** In two simultaneous pairs on a saturated machine, the slowest commit fell from 15.0 and 20.4 s to 9.0 and 7.8 s.

**Cost.** Peers that commit nothing of a timeline for 3 s get its fetches unpaced, as in 0.6.0. That was not measured at a region's load.

**Test.** `replica_ignores_the_pauses_only_while_the_commit_does_not_advance`.
