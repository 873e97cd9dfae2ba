# A change of a hold beside a deletion gets the wrong reason

**Found by.** Two model testers, who each saw it without reproducing it.

**Symptom.** `CreateHold` answers `refused` or `before_start` instead of `unknown_timeline`.

**Cause.** The deletion commits after the gateway's lookup, and the committer's refusal is only text. By reading, the check for expired log then takes a deleted branch's fork for its first readable LSN.
`AdvanceHold` and `ReleaseHold` pass the refusal on likewise.

**Fix.** After a permanent error, all three calls refresh the catalog and look the timeline up again. So does the check for expired log.

**Cost.** A refused advance or release refreshes the catalog, as a refused creation did.

**Test.** `hold_change_beside_a_deletion_succeeds_or_names_the_unknown_timeline` got `refused` in both runs without the fix. No test shows `before_start`.
