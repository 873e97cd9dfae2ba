# An interrupted seal was reported as a seal

**Found by** a model tester (history checking).

**Symptom.** A seal reached one replica. Writers were told that the timeline was sealed, but once that node had stopped, one extended it.

**Cause.** A writer took one sealed promise for a seal, and nothing completed the seal of a timeline without a tail.

**Fix.** `Sealed` needs the same evidence as `Fenced`: the other replicas form no quorum. A replica with a sealed promise completes the seal by tail recovery,
even beside an active writer.

**Cost.** A writer that reaches only one sealed replica times out instead.

**Tests.** `sealed_promise_of_one_replica_is_not_reported_as_a_seal`, `replica_completes_an_interrupted_seal_beside_an_active_writer`.
