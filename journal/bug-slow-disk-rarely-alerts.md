# A disk whose every sync was too slow mostly showed as ok

**Found by.** A model tester of the broker part.

**Symptom.** With syncs of 1.3 s, `status` said ok in 47 of 60 samples, and the alert fired in 6.

**Cause.** Only the write in progress was judged, so the finding lasted for the last 0.3 s of each.

**Fix.** `disk_slow` lasts for 8 s after such a write, and through a write that starts in that time. Unlike `disk_stalled`, it does not
take the node out of the quorum count. The same run then had no ok, and the alert in all 60 samples.

**Cost.** One slow write is critical for 8 s. That is too short for the alert.

**Test.** `slow_write_is_reported_for_seconds_after_it_completes` in `core`.
