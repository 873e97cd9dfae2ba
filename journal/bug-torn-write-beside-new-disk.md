# Beside a dead node, a torn write and a new disk stopped their timelines

- **Found by** a model tester that checked a record of requests. Version 0.4.0 waits too.
- **Symptom.** X was excluded. A power loss tore a write on A, and C started on an empty disk. Nothing committed until X returned. With two torn writes, a timeline
  that was created meanwhile never opened.
- **Cause.** A torn disk counted as damaged, so A could not use its own takeover, and C takes over only from a verified partner.
- **Fix.** `Torn` is a cause of its own. It uses its own takeover and its applied exclusions, as after a reboot. It still waits for a member whose disk is declared lost.
- **Why it is safe.** Recovery drops the invalid frame as a whole and truncates nothing else. If the frame was unacknowledged, the disk is intact. Otherwise it equals an
  unrecognized old copy, for which both rules already hold, and which the model checks as `Rebooted`. `Torn` permits nothing that `Rebooted` does not.
- **Cost.** Replica metadata has a new value of `unverified_cause`.
- **What remains.** If the start that finds the torn frame is interrupted, the next one sees only the damage flag, and waits for X as before.
- **Tests.** `torn_disk_is_verified_beside_a_lost_or_torn_one`, `torn_disk_waits_for_a_lost_member_even_after_another_reboot`, `known_issue_interrupted_start_turns_a_torn_disk_into_a_lost_one`.
