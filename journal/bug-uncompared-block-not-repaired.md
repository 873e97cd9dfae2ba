# A corrupt block was not repaired before its comparison

- **Found by** a model tester of the peer acknowledgements. Version 0.4.0 repairs the block.
- **Symptom.** A node was cut from two peers for 20 s under load, and 60 bits flipped on its disk. After the cut, all its 16 replicas became
  unverified and then recovered, in 3 of 3 runs. In one run beside a dead node, 6 of 8 timelines stopped until that node returned. No wrong byte was served.
- **Cause.** A circular wait. `fetch_range` in `block_repair.rs` needed the replica's own `commit_lsn` to cover the block, and that
  commit needs `compare_checksums` to read the same block.
- **Fix.** The repair also accepts a range that a verified peer has committed in the verified replica's own term.
- **Cost.** One state request to each peer for such a range.
- **Second fix.** Beside a dead node no replica has committed the range. The repair now fetches the peer's uncommitted bytes, and accepts them if
  they restore the block's checksum, and no batch has replaced the range meanwhile. That costs a second scan of the damaged files.
- **Remainder.** The checksum proves nothing if the block is unreadable, or if the damage includes its checksum, padding or bytes that are no longer live.
  Version 0.4.0 repaired those on the writer's word. That was not restored: the dead
  replica may have committed this one's content while a faulty writer sent the live peer another, which the repair would then give a quorum.
- **Tests.** `corrupt_block_that_a_peer_has_committed_is_repaired_before_its_comparison`,
  `uncompared_block_is_repaired_by_its_checksum_beside_a_dead_node`, `checked_repair_accepts_only_the_original_bytes_of_an_unchanged_range`,
  `known_issue_uncompared_block_without_its_checksum_is_not_repaired_beside_a_dead_node`. Stopped peers and pauses replace the cut.
