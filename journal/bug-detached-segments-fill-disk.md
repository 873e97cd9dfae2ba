# Detached segments fill a returning node's disk budget during a store outage

**Found by.** A model tester of the upload fixes. A regression from 0.4.0, and still open.

**Symptom.** A node with a budget of 32 MiB stored 20 MiB while it reached no peer or broker, and crashed. New writers continued, and its peers trimmed.
It returned during a store outage, and a peer died. An append of 12 MiB to another timeline stopped after 5 MiB, while `timeline status` said that commits were possible.

**Cause.** `detach_for_adoption` copies every unconfirmed segment that fits, because it may be the last copy. Only a comparison with the store, by this node or a peer, frees it.

**Fix.** None was attempted. Discarding the copies would trade this wait for lost data if the store has lost one of those segments.
The `degraded` finding could name the detached bytes.

**Test.** `known_issue_detached_segments_fill_the_disk_budget_during_a_store_outage` in the simulation. The same appends commit without the partition, and once the store is back.
