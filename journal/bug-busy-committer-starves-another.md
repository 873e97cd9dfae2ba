# A busy committer wins every race for the next catalog version

**Found by.** A developer, in the traces of [slow registrations](bug-record-reboot-slow-during-catalog-changes.md). It is [fixed](compact-catalog.md#commits) since 0.6.0, and the rest of this page is the state before that.

**Symptom.** With 120 ms per store request and continuous changes, refused creations took up to 12 s on an overloaded machine.

**Cause.** The loser of a race reads the winner's batch before it tries again. By then the winner has started its next commit.

**Fix.** None for ordinary changes, whose callers try the next committer after 1.5 s. Registrations, exclusions and admissions do so after 0.4 s.
A longer wait at the loser was tried for those, and failed, because the winner kept receiving proposals.

**Attempt.** The winner paused after several consecutive commits, for a multiple of its last commit's duration. The table has the latency in
the catalog simulation, with 120 ms per request, a proposal every 100 ms for 15 s, and 20 runs:

| Pause | Loser, median and maximum | Winner's maximum, alone | Winner's maximum, beside the loser |
|---|---|---|---|
| None | Until the load ends | 0.7 s | 0.7 s |
| 1 duration after 8 commits | 4.7 s, 8.7 s | 0.9 s | 1.6 s |
| 2 after 8 | 2.2 s, 2.9 s | 1.1 s | 1.9 s |
| 2 after 4 | 0.7 s, 2.2 s | 1.1 s | 1.8 s |
| 3 after 4 | 0.7 s, 1.5 s | 1.4 s | 2.0 s |

It ends the starvation, but was undone. No setting keeps both committers below the 1.5 s after which a caller turns to the next one, so
the winner's callers would start more races. A winner cannot see a loser, so every busy fleet would pay for the pauses, its exclusions included.

**Test.** `known_issue_busy_committer_starves_another_committer` in the catalog simulation: a committer loses every race for 15 s, and commits when the load ends.
The simulated store charges the loser one more round trip, without which it does not starve. The test has no caller that changes committers, so it shows the cause, and not a client's latency.
