# A recovery neither uploaded nor listed uncompared segments

- **Found by** a model tester of the last fixes. A regression of [this fix](bug-withheld-bytes-are-uploaded.md).
- **Symptom.** A cut-off node held the only copy of eight segments after a bucket restore. `--recover-store` uploaded none and listed none. If the node was removed, or its peers had evicted the digests, they stayed unreadable.
- **Cause.** The recovery left uncompared bytes to the running node. It did the same with detached segments that were not known as uploaded.
- **Fix.** Each run publishes its `segment-digests`. An uncompared segment is uploaded if a digest equals its own, and counts as missing if only others exist.
  Without any, it is listed, and `--accept-uncompared-segments` uploads it: no stored fact tells a correct writer's bytes from a second content. Peers' summaries now prove the commit of detached segments too.
- **Cost.** One object of up to 1 MiB per node. A run that lacks an uncompared segment reads all of them.
- **Tests.** `store_history::uncompared_segments`, `recovery_uploads_a_detached_segment_that_is_not_known_as_uploaded`.
