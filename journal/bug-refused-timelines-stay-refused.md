# Timelines stayed refused after their node was back below the quota

**Found by.** A model tester of the broker part.

**Symptom.** With a quota of 100 and 20 remaining timelines, none was registered or trimmed after 60 s.

**Cause.** Quotas count handles, and the client repeated the same high ones.

**Fix.** After a refusal, the client moves its timelines to the lowest handles.

**Cost.** None.

**Test.** `refused_timelines_are_registered_once_their_node_is_below_the_quota` in `core`.
