# Two quick commits were never archived

Found by a model tester of the catalog and the store.

**Symptom.** Up to 1% of 2,000 idle timelines never reached the store, on scarce processors. Health was `ok`.

**Cause.** A replica identified its queue entry by the due time alone. Two commits in one step have the same time, so hibernation kept the entry with the first commit's LSN.
That entry was discarded as outdated, and a hibernating replica queues no other.

**Fix.** The due time and the LSN identify the entry.

**Cost.** 8 bytes for each awake replica.

**Test.** `two_commits_at_one_instant_are_archived_after_the_hibernation`.
