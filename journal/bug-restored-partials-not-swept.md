# Partial segments that reads had restored were not swept

**Found by** the simulation's `move_keeps_an_isolated_member_with_the_only_copy_of_offloaded_bytes`, after changes of catch-up had shifted its timing.

**Symptom.** The object for LSNs 435 to 900 stayed in the store beside one that covers it. That costs space, and no data.

**Cause.** A read of offloaded bytes that the store has lost takes them from a peer, and stores its own range again. A client's read came before a read of the whole range, and neither caused a sweep.

**Fix.** An audit that finds bytes which an earlier one had missed schedules a sweep. That costs one listing. Reads that restore the bytes before any audit has missed them still cause none.

**Test.** The same one, unchanged.
