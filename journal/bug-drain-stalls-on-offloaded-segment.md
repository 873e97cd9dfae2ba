# A drain without the store stalls on an offloaded segment

- **Found by** a model tester of the last changes. Version 0.4.0 finishes the drain.
- **Symptom.** A node offloaded tails and then lost its store access. Its peers uploaded and trimmed the completed segments, but `node remove` failed with "may hold the only copy".
- **Cause.** A detached segment with offloaded bytes had no digest, so no peer could look for it.
- **Fix.** Its file has a digest of the checksum blocks that the disk holds, and peers compare those blocks (`first_block` in `VerifyObject`).
- **Cost.** Without its store, the node compares neither the offloaded prefix nor the block in which that ends. Peers of 0.4.0 find no match, so beside them the drain can still stall.
- **Failed attempt.** Reading the prefix from the members passed the tester's script, but not the test: a node that the catalog still excludes has no sessions for that.
- **Tests.** `node_without_the_store_is_removed_with_an_offloaded_segment`, `suffix_matches_only_a_stored_segment_with_its_whole_blocks`.
