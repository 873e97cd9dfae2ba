# A restored disk counted as an old copy at later reboots

- **Found by** a model tester of the last fixes. A regression of [this fix](bug-declared-loss-beside-disk-copy.md).
- **Symptom.** After a full recovery and a power loss, `--declare-disk-lost` needed `--accept-damaged-peers`.
- **Cause.** The disk counted on below the counters that its original had left in the next slots.
- **Fix.** A disk that is shown to be old skips one round of the slots.
- **Cost.** A damaged disk reads the slots at its start too.
- **Test.** `restored_disk_no_longer_counts_as_old_after_its_next_counter`.
