# One failed read restarted the cross-check of a shard

- **Found by:** a model tester of the changes to the object store. Version 0.4.0 does not have the bug.
- **Symptom:** With 10% of the reads timing out, a restarted page server reported no checkpoint of a 512 MiB shard within 60 s.
- **Cause:** An attempt ended at its first error, and the next one checked every part again.
- **Fix:** The read of a part is repeated up to eight times, also in the search for a complete manifest. A part that has passed is
  not checked again.
- **Cost:** In a store outage, an attempt takes longer to fail.
- **Test:** `cross_check_repeats_a_failed_read_of_a_part`, `cross_check_resumes_after_the_parts_that_have_passed`.
