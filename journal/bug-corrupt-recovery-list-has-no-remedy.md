# A corrupt list of digests failed recoveries without a remedy

- **Found by** a model tester, by reading.
- **Symptom.** Each run that needed a digest failed with "object probes/recovery/3-digests is corrupt". Only a run on that node replaces the object. One damaged response had the same effect, also for summaries.
- **Cause.** The read was not repeated, and its error named no remedy.
- **Fix.** It is repeated twice. The error then says to run the recovery on that node, or to delete the object.
- **Rejected.** Ignoring the object would report recoverable segments as gone.
- **Test.** `recovery_names_the_remedy_for_a_corrupt_list_of_digests`. The repetition has no test of its own.
