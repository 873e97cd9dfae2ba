# An intact disk waited beside an empty one and an excluded node

- **Found by:** a model tester of the known issues.
- **Symptom:** Beside an excluded node, both other members rebooted, one on an empty disk. The intact replica stayed unverified.
- **Cause:** It needed its partner's takeover, which was lost with the disk.
- **Fix:** Its [own takeover](bug-takeover-waits-for-catch-up.md) suffices.
- **Cost:** If the other disk is also an undetected old copy, which is two losses, the timeline continues from that copy unless a
  witness knows of a later commit. It used to do so when the excluded node returned. That node could have had later commits only
  after a return that the catalog never recorded.
- **Test:** `intact_disk_is_verified_beside_a_lost_one`.
