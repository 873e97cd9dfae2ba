# Slow syncs stopped the uploads of a busy timeline

Found by a model tester who checked client histories.

**Symptom.** With syncs of 520 ms or more, a timeline that was being written stored no segment in 60 s.

**Cause.** Lease requests and replies waited for the replica's pending appends, so a round took two to four syncs. It was
abandoned after 1 s, and its late grants were ignored.

**Fix.** Lease messages wait only for the promise and the node's metadata. A grant for an earlier request of the same epoch
counts, and the lease then runs from that request's time.

**Cost.** 8 bytes per replica.

**Tests.** `busy_timeline_is_uploaded_although_syncs_are_slow`.
