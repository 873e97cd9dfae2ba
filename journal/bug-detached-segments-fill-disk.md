# Detached segments fill a returning node's disk budget during a store outage

**Found by.** A model tester of the upload fixes. A regression from 0.4.0, and still open.

**Symptom.** A node with a budget of 32 MiB stored 20 MiB while it reached no peer or broker, and crashed. New writers continued, and its peers trimmed.
It returned during a store outage, and a peer died. An append of 12 MiB to another timeline stopped after 5 MiB, while `timeline status` said that commits were possible.

**Cause.** `detach_for_adoption` copies every unconfirmed segment that fits, because it may be the last copy. Only a comparison with the store, by this node or a peer, frees it.

**Narrowed.** A node that reaches the store now [trims by forwarded reports](bug-cut-replica-never-trims.md) during the partition, if a client of 0.5.0 is connected.
The test therefore also fails its store.

**The status** is fixed. The health check tried an append of 64 KiB, but a larger append has a lower limit, so a writer could be blocked while that one passed.
This affected every full disk. The check now uses the size of the timeline's last refused append, for 15 s. `timeline status` also names a needed replica
that is behind its peers' trim point while the store fails.

**Failed attempt.** Truncating without the copy, as 0.4.0 does, lets the appends commit. `segment_whose_confirmation_a_crash_has_lost_replaces_a_lost_object` then loses its segment.

**No rule on this node frees that space safely.** In one run the store has every segment, and in another it has lost one. While no node reaches the store,
all nodes have the same state and messages in both. The peers have trimmed the segment, so in the second run this node has the only copy, and must keep it in both.
Moving the copies to a node with free space would help while one exists, and was not built.

**Tests.** `known_issue_detached_segments_fill_the_disk_budget_during_a_store_outage` in the simulation. The same appends commit without the partition, and once the store is back.
The status: `refused_large_append_is_reported_while_a_small_one_would_fit`, `commits_wait_for_a_needed_replica_behind_the_trim_point_while_the_store_fails`.
