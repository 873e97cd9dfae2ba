# A page server on a staging clone's bucket could serve the clone's pages

**Found by.** A model tester of the store part, by reading.

**Symptom.** A follower adopts the clone's later manifest, or reads a block of the clone's run with the same key, and caches the page
permanently.

**Cause.** Loads and block reads trusted any object whose own checksum matched, even during a suspension.

**Fix.** A suspended server reads no manifest or block. A claim numbers its runs from a random start, so a clone has no other run with the
same key. A loaded manifest is adopted once log nodes confirm it, and never after their denial. Without an answer it is adopted only if it
has the runs of the current view, or the nonce of a claim that was confirmed earlier or named in a peer's probe reply.
All manifests of a claim now share one nonce, and a
clone's server must make a claim of its own.

**Tried.** The first fix adopted every manifest that nobody denied. With all log nodes down, a follower then served a clone's page. Refusing
all such manifests would fill each follower's memory whenever the log nodes lose the store, hence the nonce. Without the probe
replies, a server that returned from a pause during such an outage took its shards back and could not claim them.

**Cost.** One round of cross-checks for each manifest that a server adopts, and up to 6 s for the first load after all log nodes have fallen
silent. While no log node reaches the store, a server neither loads nor claims a shard whose last claim it has never seen confirmed or
reported. That concerns an owner of 0.4.0, one that is already down, and a restart of all page servers. A loaded shard is still served.

**Test.** End to end, `manifest_of_a_clone_is_refused_while_no_log_node_answers`. The regression has
`shards_move_and_return_while_no_log_node_can_cross_check_a_manifest`. In `remote-store`,
`view_reads_no_page_from_a_clone_or_while_suspended` and `trust_extends_to_checkpoints_of_the_same_claim_but_not_through_another_claim`. In
`service`, `read_object_is_refused_only_after_a_denial`.
