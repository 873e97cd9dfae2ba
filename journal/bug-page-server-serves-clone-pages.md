# A page server on a staging clone's bucket could serve the clone's pages

**Found by.** A model tester of the store part, by reading.

**Symptom.** A follower adopts the clone's later manifest, or reads a block of the clone's run with the same key, and caches the page
permanently.

**Cause.** Loads and block reads trusted any object whose own checksum matched, even during a suspension.

**Fix.** A suspended server reads no manifest or block. A claim numbers its runs from a random start, so a clone has no other run with the
same key. A loaded manifest is adopted only if the log nodes do not deny it. If none answers, it is adopted, because a restarted server must
serve while the log nodes are down. A server that is on a clone's bucket while no two log nodes answer can therefore still adopt one.

**Cost.** One round of cross-checks for each manifest that a server adopts, and up to 6 s for the first load after all log nodes have fallen
silent.

**Test.** In `remote-store`, `checkpoints::tests::lost_objects::view_reads_no_page_from_a_clone_or_while_suspended`, and
`read_object_is_refused_only_after_a_denial` in `service`.
