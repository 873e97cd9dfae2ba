# A paused log node was reported as having a slow disk

- **Found by:** a model tester of the upgrade. Version 0.4.0 does not have the bug.
- **Symptom:** After a SIGSTOP of 2 s, `status` was critical for 8 s, with `disk_slow`.
- **Cause:** The duration of a write included pauses of the process.
- **Fix:** It counts from the end of the last gap of more than 0.5 s between ticks.
- **Cost:** A slow write that such a gap interrupts may go unreported.
- **Test:** `pause_of_the_process_during_a_write_is_not_a_slow_write`.
