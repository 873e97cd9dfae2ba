# Catch-up and moves discarded segments without a comparison

- **Found by** a model developer, by reading.
- **Symptom.** A replica held the last copy of a segment that the store had lost after its peers' trim. It discarded that copy if
  its store failed or was suspended during catch-up, or if it moved away.
- **Cause.** A log is one contiguous range, so catch-up could only wait or discard. The end of a move ignored what the leaving replica
  held. A crash also lost `confirmed_lsn`, after which catch-up truncated committed segments that the donor's history no longer reached.
- **Fix.** Catch-up waits while the peers commit without the replica, and a move waits up to 30 s for its comparison. After that, the
  node copies the uncompared segments to `detached/`, and keeps their tail objects. It compares them every second, uploads a missing
  one, and removes those that match. `--recover-store` uploads them too. A moved replica's segment that is not known to be committed is
  uploaded only if a member's history proves it. A replica stores `confirmed_lsn` once it covers another segment.
- **Cost.** By construction, not measured: up to one more metadata write per segment and replica. Detaching copies the segments once,
  which delays catch-up, and they keep their part of the disk budget. A disk without space for one segment
  [waits for its store](bug-detachment-needs-free-segment.md). The log store's scrubber does not cover these files.
- **Limits.** A replica that crashes before a peer has confirmed a segment's commit [truncates it](bug-unconfirmed-segment-discarded.md) if its disk has no space for a copy.
- **Tried.** The first wait watched only the donor's commits. Tail recovery advances those, so a writer that was cut off from one
  peer stayed blocked. A writer that has committed nothing in its term therefore counts as needing this replica. Detaching alone passed
  the simulation but lost the segment on real processes, whose second writer had pruned the history.
- **Tests.** `comparison.rs` in the simulation, and `store_history/detachment.rs` on real processes.
