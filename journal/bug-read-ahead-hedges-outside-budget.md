# Read-ahead hedges were outside the memory budget

**Found by.** A model developer, by reading.

**Symptom.** Up to 16 MiB beyond the stated 128 MiB for clients and read-ahead.

**Cause.** A block's reservation covers one copy.

**Fix.** A hedge reserves its copy from what clients leave free. The read-ahead account cannot supply it, because that is full exactly while a block is late.

**Cost.** No hedge starts while clients use all of their memory.

**Test.** `hedge_reserves_its_block`.
