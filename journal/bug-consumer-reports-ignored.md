# A consumer's reports were ignored until the disks filled

**Found by.** A model tester of the known bugs.

**Symptom.** After `set-consumer` away and back, or with a lower `boot_count`, a consumer streamed but nothing was trimmed, with health ok.
That also made a claim of 2^64 - 1 permanent.

**Cause.** Each log node kept the highest incarnation of every reporting id for as long as it ran, and dropped lower ones.

**Fix.** A log node takes a consumer's reports of any incarnation, because it merges them by maximum. Other users of `ProgressClient` keep
the documented order.

**Cost.** None.

**Test.** `only_a_replica_receives_a_consumer_that_returns_with_a_lower_incarnation` in `core`, whose second client shows the previous
behaviour.
