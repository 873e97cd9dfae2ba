# A corrupt last frame passed for the end of the log

Known from the journal, and reproduced by a model tester of the known bugs.

**Symptom.** One bit of the last acknowledged frame flipped across a power loss. The disk counted as merely rebooted, so
`--declare-disk-lost` on the other holder of that append let reads succeed with a shorter log.

**Cause.** Only a later valid frame proved corruption, and an idle node writes one after 200 to 400 ms.

**Fix.** A start without the marker looks for a fragment of the next frame: its sequence number in an invalid block, a block
that would be valid with that number, or a valid second block. It then reports `IncompleteFrame`, and the disk counts as damaged.

**Cost.** A write that a power loss has really torn looks the same, so that disk counts as damaged too. Its replicas reconcile
as before, but do not do without a peer whose disk is declared lost. So that this wait has an end,
`node remove --accept-damaged-peers` overrides it (`damaged_peer_does_without_a_lost_disk_only_if_the_operator_accepts_it`).

**What remains.** If the first sector of a one-block last frame is replaced as a whole, no fragment is left. With its old
content, the disk is byte for byte one that lost power before that write.

**Test.** `corrupt_last_frame_never_passes_for_the_end_of_the_log`.
