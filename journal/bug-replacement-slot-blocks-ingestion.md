# Two gateways left a replacement slot, which later stopped ingestion

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** On version 18, every attempt failed with `can no longer access replication slot "walbroker_replacement_..."`.

**Cause.** Both gateways replaced an invalidated slot at once. The second could not drop the first one's active slot, and left its replacement. Once that was invalidated too, no later call could move it.

**Fix.** `replace_slot` first drops an invalidated replacement, and drops its own when the slot is in use. It does both only while the ingestion slot exists, because one of the two must.

**Cost.** A few commands for each replacement.

**Test.** `postgres::slots::invalidated_slot_is_replaced_beside_an_invalidated_replacement`, on version 18. No test forces the race itself.
