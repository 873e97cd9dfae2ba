# A saturated writer thread delays its quiet timelines (not reproduced at small size)

**Found by.** A model developer, [at three times the reference load](admission-credit.md), where a writer had 0.35 cores and its load generator ran seconds late.

**Check.** One thread ran a `Client` and 10 or 1,000 tasks that submitted records of 100 or 1,000 bytes without pause, to three log nodes. In three runs of 15 s,
a quiet timeline of that `Client` got no `BufferFull`, and its slowest append took 110 to 264 ms. `BatchWriter` was not tried on its own.

**Result.** No change. The delay arises in the caller's thread before the fair queue, and the guarantees of 0.4.0 already exclude it.
