# `--add-checksums` accepted a truncated segment

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The command stored the checksums of a quarter of a segment and succeeded. The correct segment was then unreadable
  too.
- **Cause:** Missing checksums were reported before the size was compared, and no block was compared with existing ones.
- **Fix:** `check_segment` compares the size first, and then the last block with its checksum. It runs again after checksums are
  added.
- **Cost:** One more GET for each segment, of one block. Damage in earlier blocks is still found only by a read.
- **Test:** `verification_accepts_neither_a_truncated_segment_nor_wrong_checksums`.
