# The recovery's empty tail objects disabled their repair

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Two replicas had offloaded a tail that the backup lacked, and the third held it. After the recovery nothing was
  repaired, and one disk replacement lost 16 MB.
- **Cause:** `--recover-store` stored an empty object for each lost tail. That workaround predates the repair from peers, which
  acts on missing objects.
- **Fix:** The recovery stores no placeholder. The running node copies the bytes from a peer, or reports `tail_missing`.
- **Cost:** After a reboot, a replica whose tail no peer has stays unverified for 30 s.
- **Test:** `lost_tail_objects_are_copied_from_a_peer_after_the_recovery`.
