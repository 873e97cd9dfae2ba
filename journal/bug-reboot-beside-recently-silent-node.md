# Open: a reboot within seconds of a peer's death waits for that peer

- **Found by:** a model tester of the known issues.
- **Symptom:** B died, and A rebooted 2 s later. Two intact disks did not commit.
- **Cause:** A needs B's answer, because no takeover exists yet.
- **Fix:** None exists while a disk may be an old copy. A shorter exclusion timeout would only narrow the window. `status` is
  critical with `awaiting_verification`, and names both remedies.
- **Test:** `known_issue_reboot_waits_for_a_recently_silent_node`.

## Proof

1. B dies. A reboots on its intact disk, whose content is D.
2. A's disk is copied while its content is D. A writer commits a record with A and B, and every message about it to C is lost.
   B and the writer die. A reboots on the copy.

A, C and the store have the same state and receive the same messages in both runs. If A and C elect a writer in the first, they
do so in the second, and lose the record. Only a counter that no restore rolls back, and that every acknowledgement advances,
could tell the runs apart.
