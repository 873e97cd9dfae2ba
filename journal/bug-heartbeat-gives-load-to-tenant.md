# Heartbeats gave a node's load to tenants

**Found by.** A model tester of the clients part.

**Symptom.** A tenant without timelines saw the timeline count and the disk use of the others.

**Cause.** Every session got the same heartbeat.

**Fix.** A tenant gets no load. Its consumer learns only whether the node asks for a checkpoint.

**Cost.** A tenant's consumer chooses sources by hash alone, without the nodes' stream counts.

**Test.** `heartbeats_give_no_load_to_a_tenant` in `core`.
