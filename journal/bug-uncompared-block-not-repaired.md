# A corrupt block is not repaired before its comparison (open)

- **Found by** a model tester of the peer acknowledgements. Version 0.4.0 repairs the block.
- **Symptom.** A node was cut from two peers for 20 s under load, and 60 bits flipped on its disk. After the cut, all its 16 replicas became
  unverified and then recovered, in 3 of 3 runs. In one run beside a dead node, 6 of 8 timelines stopped until that node returned. No wrong byte was served.
- **Cause.** By reading, a circular wait. `fetch_range` in `block_repair.rs` needs the replica's own `commit_lsn` to cover the block, and that
  commit needs `compare_checksums` to read the same block.
- **No fix was tried,** for lack of time. A repair could accept a range that a verified peer has committed in the replica's term. That would not
  help beside a dead node, where no replica has committed it.
- **Why the change is kept.** Without the [comparison before a commit](bug-faulty-writer-diverges-replicas.md), replicas served wrong bytes. This bug costs only availability.
- **Test.** `known_issue_corrupt_block_is_not_repaired_before_its_comparison`. Stopped peers and a pause replace the cut. The variant with a dead node has no test.
