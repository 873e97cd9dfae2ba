# After a bucket move, a rebooted log node did not start beside a dead node

**Found by.** A model tester of the last fixes.

**Symptom.** The node waited for three quarters of the log nodes instead of one.

**Cause.** The fix for late clones took its match from the preferred verifiers, which every unverified round clears.

**Fix.** A round records separately whether any verifier has found the object.

**Cost.** None.

**Test.** `one_untrusted_match_beside_a_dead_node_is_remembered` in `service`. It was not run without the fix.
