# A drain stalls on the leaving node's store timeouts (open)

- **Found by** a model tester of the last changes. Version 0.4.0 finishes the drain in 1 s.
- **Symptom.** A node's packets to the store were dropped while 40 segments committed. All were stored, but `node remove` failed after 123 s with "may hold the only copy".
- **Cause.** `compare_file` compares a file's segments serially, and awaits its own request's timeout of 5 s before it asks a peer for each. The command
  counts only a shorter list of timelines as progress, so over 24 segments in a file exceed the default `--stall-timeout`.
- **No fix was tried,** for lack of time. A pass could skip its own requests after the first error, and the command could count segments as progress.
- **Why the change is kept.** Without the wait, a removal [retired a node with a segment's only copy](bug-removal-ignores-detached-segments.md). This bug loses nothing.
- **Test.** `known_issue_removal_stalls_on_one_store_timeout_per_segment`, with a `--stall-timeout` of 20 s.
