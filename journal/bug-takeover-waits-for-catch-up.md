# A reboot waited for the takeover of a lagging partner

- **Found by:** a model tester of replication.
- **Symptom:** B died while C was catching up. A rebooted 12 s later, and the timeline stopped until B returned.
- **Cause:** A needed C's takeover, which needed A's whole log, which C takes only from a verified donor.
- **Fix:** A's own takeover also excuses B, if A's disk shows no damage (`Reconciliation::record_own_takeover`). A stored it while
  verified and after its last quorum with B. Even an old copy that has it therefore lacks only what A did with C, whose answer A
  still needs. That answer or the catalog also reports any return of B. The replica that is ahead completes its takeover with one
  answer, and either replica can then use it.
- **Cost:** None. No format or message changes.
- **Test:** `reboot_does_not_wait_for_the_takeover_of_a_lagging_partner`, and the models `own_takeover_is_safe_*`, in which a
  restored disk passes for a rebooted one. The models find a lost commit without the takeover, on a damaged disk, and after a
  return.
- **Rejected on paper:** Letting C copy from the unverified A up to its target. A restart of C forgets that target.

The eight new models have 184,047 to 11,477,259 states, and the two smallest run in CI. No seed failed among 18,000 absence seeds,
3,000 new random ones and 1,500 new ones with store faults.

## What remains

If A loses its disk before C has caught up, it still waits for B, although the guarantees say that an empty disk needs only
the other peer. No fix exists: what A and B committed is then on B alone.
`status` reports `awaiting_verification`. The test is
`known_issue_lost_disk_waits_beside_a_lagging_partner`.

If C knows of those commits, it knows that no running disk has their bytes. If it does not, two runs are indistinguishable:

1. All three logs end at LSN x. B dies and is excluded. A loses its disk before C has received its answer for the takeover.
2. The same, but A and B first commit a record at x, and every message about it to C and the broker is lost. The writer dies with B.

The empty A, C and the store have the same state in both. If A and C elect a writer at x in the first, they overwrite the record in the second.
