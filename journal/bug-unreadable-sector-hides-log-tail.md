# An unreadable sector after the log hid intact frames

Found by a model tester of replication.

**Symptom.** After a reboot, EIO on an unused sector up to 2 MiB after the last frame made replay end early, with no warning.
With `--declare-disk-lost` on a peer, a read then returned 1,000 of 5,011 acknowledged bytes.

**Cause.** Replay reads 512 blocks ahead. That read failed as a whole, and the requested block counted as the end of the log.

**Fix.** `ReadWindow::read_blocks` repeats a failed read-ahead with only the requested blocks, for all its users. An unreadable
block where the next frame would start makes the disk damaged.

**Cost.** Within the failed window, blocks are read without read-ahead.

**Tests.** `unreadable_sector_after_the_log_hides_no_frame`, `unreadable_last_frame_is_damage_and_keeps_the_earlier_frames`.
