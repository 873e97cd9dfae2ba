# A gateway called a live branch unknown

**Found by** a model tester (history).

**Symptom.** `FindLsn` and `CreateBranch` answered `unknown_timeline` while they waited for an ancestor's replicas.

**Cause.** Only the requested timeline was pinned, and the reader takes an eviction for a deletion.

**Fix.** The client pins each timeline that these calls look up, and reads a spec and its origin from one catalog. An ancestor's deletion during the call counts like one before it.

**Cost.** None.

**Test.** `gateway_keeps_a_branchs_ancestor_during_a_search_by_time`.
