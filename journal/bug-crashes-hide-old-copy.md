# Four crashes after a backup hid that the copy was old

- **Found by** a model tester of the last fixes.
- **Symptom.** `--declare-disk-lost` beside the restored disk lost acknowledged bytes.
- **Cause.** Only four counter slots were read, and a process's first write proves nothing.
- **Fix.** The node reads on while the slots have later counters.
- **Cost.** Up to 128 GETs instead of four, if they have.
- **Test.** `only_a_later_saved_counter_of_the_same_sequence_proves_an_old_disk`.
