# A busy committer wins every race for the next catalog version

**Found by.** A developer, in the traces of [slow registrations](bug-record-reboot-slow-during-catalog-changes.md). It is still open.

**Symptom.** With 120 ms per store request and continuous changes, refused creations took up to 12 s on an overloaded machine.

**Cause.** The loser of a race reads the winner's batch before it tries again. By then the winner has started its next commit.

**Fix.** None for ordinary changes, whose callers try the next committer after 1.5 s. Registrations, exclusions and admissions do so after 0.4 s.
A longer wait at the loser was tried for those, and failed, because the winner kept receiving proposals.

**Test.** `known_issue_busy_committer_starves_another_committer` in the catalog simulation: a committer loses every race for 15 s, and commits when the load ends.
The simulated store charges the loser one more round trip, without which it does not starve. The test has no caller that changes committers, so it shows the cause, and not a client's latency.
