# Advancing holds kept another hold from being created

**Found by** a model tester of the fixes to the catalog and the store. The fix for late catalog changes had caused it.

**Symptom.** Four consumers of one timeline advanced their holds twice a second, on a store with 100 ms requests. No `create_hold` ended within 60 s.
On 0.6.0 each took 0.4 s.

**Cause.** All holds of a timeline were one entry, so each advance after a creation's base version was a conflict. A timeline's deletion had the same conflict.

**Fix.** A creation conflicts only if a hold with its name existed at or after the base version. A batch lists only the holds that remain, so the committer
also takes the last batch up to that version that lists them. If it no longer has one, the creation conflicts once, and the next attempt finds the batch that caused that.
A deletion conflicts only with a hold whose id is above its base version. The exemption of advances and releases is gone, because they no longer meet any rule.

**Wrong guess.** The batches after the base version do not suffice: one that releases the hold looks like one that advances another.

**Cost.** A commit with a creation examines up to 1,024 more batches in memory. In the case above, a creation takes 0.9 to 1.4 s, and 0.9 s without the consumers.

**Tests.** `advance_of_another_hold_stops_no_creation`, `only_a_hold_with_the_same_name_stops_a_creation_and_only_a_new_one_a_deletion`.
