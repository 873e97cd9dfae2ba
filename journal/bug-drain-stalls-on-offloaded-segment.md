# A drain without the store stalls on an offloaded segment (open)

- **Found by** a model tester of the last changes. Version 0.4.0 finishes the drain.
- **Symptom.** A node offloaded tails and then lost its store access. Its peers uploaded and trimmed the completed segments, but `node remove` failed with "may hold the only copy".
- **Cause.** By reading: a detached segment with offloaded bytes has no digest, so `compare_segment` never lets a peer look for it.
- **No fix was tried,** for lack of time. For a drain, peers could confirm that the object exists, because this disk cannot restore the segment without the store.
- **Why the change is kept.** Without the wait, a removal [retired a node with a segment's only copy](bug-removal-ignores-detached-segments.md). This bug loses nothing.
- **Test.** `known_issue_removal_without_the_store_stalls_on_an_offloaded_segment`. A smaller control without offloading is
  `node_without_the_store_is_removed_once_its_peers_find_its_segment`.
