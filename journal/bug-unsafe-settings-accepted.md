# A persistent `recover_store` and a zero `replacement_timeout` were accepted

**Found by.** A model tester.

**Symptom.** Both passed the checks of the settings. By reading, `recover_store` in a file or the environment made every
supervised start a recovery, after which the node exited. A zero timeout, which often means "never", moved all replicas of a node
as soon as it was excluded.

**Cause.** Every flag is also a key and a variable, and the duration had no lower limit.

**Fix.** Both are refused with the remedy, before the node touches its disk.

**Cost.** A node with either setting does not start until it is corrected.

**Test.** `persistent_recover_store_and_zero_replacement_timeout_are_refused`.
